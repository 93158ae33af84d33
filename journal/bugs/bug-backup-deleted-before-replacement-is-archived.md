# `backup delete` removed the last backup that the archive alone could restore

- **Found by:** a model tester of the base backups.
- **Symptom:** after `create` and a `delete` of the previous backup, the loss of the cluster left no backup, until the next upload or for as long as uploads failed.
- **Cause:** the other backup counted by WAL that only the nodes had.
- **Fix:** the archive alone must also restore it.
- **Test:** `postgres.TestPostgresBackupsOfNamedLogsInS3`.
