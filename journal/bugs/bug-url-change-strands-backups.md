# A moved or restored archive lost its backups unnoticed

- **Found by:** the review of known bugs, and a model tester (`known-d3-url-change-strands-backups`, `known-d3-restored-cluster-keeps-no-inherited-backup`).
- **Symptom:** after a new `archive_url`, no store restored a later commit. `archive_inherited` ended while the window needed the lost cluster's backups.
- **Cause:** the guards counted only records.
- **Fix:** `policy set archive_url` lists both stores, and refuses until the backups are copied. `archive_inherited` lasts until an own backup precedes the window, and damage to an inherited backup breaks the window. Keeping the former URL in the configuration would need a gate, and the new store alone would still restore nothing.
- **Cost:** the command needs access to both stores for a log of WAL. Witnesses reach no store, so `POST /v1/changes` refuses the move without a header that says that the backups are copied.
- **Test:** `postgres.TestPostgresBackupsFollowTheArchiveAndLackNoDatabase`, `backup.TestInheritedBackupIsReportedWhileTheWindowNeedsIt`.
