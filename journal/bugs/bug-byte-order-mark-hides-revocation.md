# A byte order mark turned the check of revocations off

**Symptom.** With a `root.crl` that starts with a UTF-8 byte order mark, `psql` refused a revoked server, and epochlog logged in.

**Cause.** `encoding/pem` finds a block only at the start of a line. The file seemed to have none, and like libpq we ignore a file that cannot be loaded. OpenSSL skips the mark.

**Fix.** The mark is removed before each block of every PEM file. The same comparison with `psql`, of about 150 further cases, led to two more fixes:

- A certificate with only `anyExtendedKeyUsage`, or with an `nsCertType` for clients, was accepted as a server's.
- From reading: a password that SASLprep changes was tried unchanged only after SQLSTATE 28P01, but `ldap`, `pam` and `radius` refuse with 28000.

The cases that only `psql` accepts are listed in the docs, and are a known issue. Most are algorithms that `crypto/tls` lacks. With `PGSERVICE`, pgconn parses the service file again, more strictly, and has no option against it.

**Tests.** `TestPostgresLoginsAgreeWithPsql`, `TestExternalAuthenticationGetsTheUnchangedPassword`
