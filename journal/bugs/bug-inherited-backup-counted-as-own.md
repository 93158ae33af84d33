# A restored cluster took the lost cluster's backups for its own

- **Found by:** a model tester of the base backups.
- **Symptom:** the timer skipped the database and `check` was silent, so the runbook permitted deleting the lost cluster's objects, with the only backup. `archive purge` deleted such backups too.
- **Cause:** a restored cluster copies only segments, and only those were checked.
- **Fix:** an inherited backup gives `archive_inherited`, and satisfies neither `--if-older-than` nor the guard of `delete`. `purge` refuses until each is deleted by its ID.
- **Test:** `postgres.TestPostgresRestoredClusterUsesTheBackupsOfTheLostOne`, `archive.TestPurgeWaitsUntilARestoredClusterHasItsOwnCopies`.
