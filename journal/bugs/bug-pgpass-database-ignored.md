# Password file lines that name a database were ignored

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** `postgres receive` and the fence failed to log in with the documented `.pgpass` line.

**Cause.** pgconn looks the password up while it parses, for the DSN's own database and first host.

**Fix.** Each connection looks it up for its host and database, and falls back to the line for `replication`.

**Cost.** None.

**Test.** `TestPostgresCommitCheckRereadsThePasswordAndReportsItsFailure`
