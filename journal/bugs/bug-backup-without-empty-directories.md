# A backup without its empty directories passed the trim, and did not restore

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** The replay failed with `could not open directory "pg_notify"`.

**Cause.** A manifest lists only files, and the restore created only `pg_wal`.

**Fix.** It creates all of PostgreSQL's fixed directories.

**Cost.** None.

**Test.** `TestPostgresRestoreLeavesADatabaseThatWasRecoveredByOtherMeans`
