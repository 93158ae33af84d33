# A restore overrode the operator's `wal_keep_size`

**Symptom.** With Debian's layout, a database with 8GB was restored with 1GB in `postgresql.auto.conf`, and nothing said so.

**Cause.** A backup without `postgresql.conf` counted as one with a setting of 0.

**Fix.** The receiver stores the setting with the server's state, and the restore takes it from there if the backup lacks that file. It adds 1GB only for a known 0, and reports what it did. The replay always has that default.

**Rejected.** Never adding it to such a backup: Debian's default is 0, and that server would lose its proof of lineage at a checkpoint.

**Cost.** A log whose last state is of an earlier release does not have the value, so the restore only tells the operator to set it.

**Test.** `TestPostgresRestoreAddsWALKeepSizeOnlyIfTheDatabaseHadNone`
