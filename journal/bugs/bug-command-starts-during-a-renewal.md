# A command that started during a renewal failed

**Found by** a model tester, without a script.

**Symptom.** "private key does not match public key", which would end a recovery through `restore-wal`.

**Cause.** A renewal replaces the key and the certificate one after the other. A running process read them again, and a starting one did not.

**Fix.** A start reads them again for up to a second. A power cut between the two writes still needs the command to be repeated.

**Cost.** A key that really is another's is reported a second later.

**Test.** `pki.TestLoadWaitsForTheCertificateOfARenewedKey`.
