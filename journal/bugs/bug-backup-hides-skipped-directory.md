# `backup create` dropped the warning of a skipped directory

- **Found by:** two model testers (`backup-hides-warning-of-skipped-directory`).
- **Symptom:** with `base/OID` as a symbolic link, the backup, the drill and the restore succeeded without that database.
- **Cause:** notices were ignored.
- **Fix:** warnings are printed, and one of `sendDir` for a file of the database fails the backup. The path is matched in any language, and the connection sets `client_min_messages`.
- **Cost:** none.
- **Test:** `backup.TestSkippedFileOfTheDatabaseFailsTheBackup`, `postgres.TestPostgresBackupsFollowTheArchiveAndLackNoDatabase`.
