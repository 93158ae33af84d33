# `restore-wal --archive` ignored `--timeout`

**Found by.** A model tester of the operator's tools.

**Symptom.** Against a hung store, `--timeout 3s` took 80 s.

**Cause.** The archive was opened without that timeout.

**Fix.** `StoreOptions.Timeout` bounds the wait for each byte.

**Cost.** None.

**Test.** `TestPostgresRestoreWALAppliesItsTimeoutToAHungStore`
