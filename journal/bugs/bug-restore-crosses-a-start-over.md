# Restores confused the two sides of a start-over

- **Found by:** a model tester (`restore-switches-to-wal-after-start-over`, `restore-point-after-start-over-gives-old-database`, `start-over-with-same-positions-hides-old-wal`).
- **Symptom:** exit 0 with the previous database's rows, or without the last commits; or an intact backup that nothing restored, and that `check` proposed to delete.
- **Cause:** each command, and each call of `restore-wal`, chose the part of the log anew by system ID and position. Backups were ordered by position too.
- **Fix:** see [backup-identity](../backup-identity.md). The pin names a backup's generation, and a recovery stores its source in `pg_wal`.
- **Cost:** one more listing after a start-over.
- **Test:** `postgres.TestPostgresRestoreStaysOnOneSideOfAStartOver`, `backup.TestRandomBackupOperations`.
