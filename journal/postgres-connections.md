# Connections that follow libpq

## Problem

The docs called `--dsn` a libpq connection string, and left the rest to pgx. Four reproductions showed the difference:

| Case | Result | Cause |
|---|---|---|
| `pg_hba.conf` with `cert` | No certificate was sent | pgx keys its certificate loader by a `*tls.Config` pointer, and our split into hosts copied the pointer to another configuration. |
| A revoked server certificate | Accepted | pgx reads no revocation list. |
| The `primary_conninfo` of `pg_basebackup -R` | The server refused the login | pgx sends each keyword that it does not know as a setting. |
| An installation without the Debian package | `.pgpass` was not read | The documented `useradd` gave the account another home. The unit now sets `HOME`. |

Reading pgx 5.13 next to libpq's manual showed more: no check of file modes, no common name as a host name, any certificate as a trust anchor, the system's roots
when `root.crt` is absent, no verification under `prefer`, no `hostaddr`, no encrypted PKCS #8 key, a password's trailing space trimmed, and the last value of a service's keyword instead of the first.

## Options

| Option | Verdict |
|---|---|
| Patch each case after `pgconn.ParseConfig` | It hides the parsed values, and fails on files that libpq ignores. The old code already compared function pointers to recover `target_session_attrs`, and parsed again for each password. |
| Link libpq | The binary would need cgo, and the receiver reads its socket in the node's poller. |
| **Resolve the parameters, files and TLS in `dsn`; leave pgconn the protocol and authentication** | Chosen. One table has every keyword, so that each is applied, has no effect for a stated reason, or is refused by name. |

`Host.connect` is the only caller of `pgconn.ConnectConfig`. It makes one attempt at a time, because pgconn's fallbacks stop at a wrong password, where libpq tries again without TLS.
It also sees whether any byte arrived, which tells a server that refuses from one that is lost.

`x509.ParseRevocationList` refuses version 1, which `openssl ca` writes unless it has a `crlnumber` file. The deprecated parser reads both versions.

## Deliberate differences

libpq drops `sslcrldir` if the file of `sslcrl` is absent; here the directory still counts. OpenSSL opens only the file in `sslcrldir` that has the issuer's hash; here every file with such a name is read.
A password file's line for `replication` also serves the connections for SQL, as the docs have always said.

## Test

`TestPostgresLoginsAgreeWithPsql` gives the same files and variables to `psql` and to the package. Each case states the expected outcome, including whether TLS is used, and both must have it.
It passed with the `psql` and the server of PostgreSQL 15, which skips the cases of later keywords, and of 17 and 18.

Two later cases failed at first. pgx normalizes a SCRAM password with NFC, and PostgreSQL with NFKC, so one with "µ" was refused. The method is not known before the login, so such a password is tried prepared and then unchanged.
And `crypto/x509` applies an authority's name constraints only to alternative names, while OpenSSL applies them to the common name too.
