# `check` proposed to delete the only backup of the time before a start-over

- **Found by:** a model tester of the base backups.
- **Symptom:** after a start-over, `check` said that the backup cannot be restored, and printed the command that deletes it. `restore --archive` restored it.
- **Cause:** the nodes hide the WAL before a start-over, and the state came from them alone.
- **Fix:** such a backup is also judged by the archive. If that restores it, the list says how, and `check` does not report it.
- **Test:** `postgres.TestPostgresBackupBeforeAStartOverIsNotProposedForDeletion`.
