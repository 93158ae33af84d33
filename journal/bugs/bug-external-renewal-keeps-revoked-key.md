# With an external authority, `cert renew` kept the key of a revoked serial number

**Found by** a model tester (`external-renewal-keeps-the-revoked-key`).

**Cause.** A signing request and its key were kept unless a revocation by name was newer than the request.

**Fix.** They are also replaced if the bundle's certificate is revoked and is for that key. A repetition then keeps the new key, which may be certified already.

**Cost.** None.

**Test.** `provision.TestExternalRenewalReplacesTheKeyOfARevokedSerial`.
