# `sslmode=prefer` streamed WAL without TLS where `psql` used it

**Found by** reading, and shown by a model tester (`known-k37-prefer-falls-back-to-plaintext`).

**Cause.** Like libpq, the login continued without TLS after any failure of TLS. But crypto/tls and crypto/x509 fail for files, signatures and ciphers that OpenSSL accepts.

**Fix.** The rule is inverted: it continues only after a failure that libpq is known to have too. That is an expired server certificate, or one whose chain none of the roots has signed, in a file that was read whole.
A list of the differences between the libraries could never be complete. A usual `TRUSTED CERTIFICATE` is now read, and the error names a block of `root.crt` that was skipped.

**Cost.** A login that used to continue in plaintext after another failure, such as a key that others can read, now fails, although `psql` continues.

**Test.** `postgres.TestPostgresLogsInWithRareFilesThatPsqlAccepts`. `TestPostgresLoginsAgreeWithPsql` has the cases that still continue.
