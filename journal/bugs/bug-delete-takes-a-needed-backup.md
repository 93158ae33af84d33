# `backup delete` guarded only a `restorable` backup

- **Found by:** a model tester (`check-proposes-deleting-the-only-cold-backup`, `delete-takes-needed-backup-before-start-over`, `offline-delete-takes-the-only-backup`).
- **Symptom:** the only backup was deleted without `--allow-last` while it was cold, preceded a start-over, or was ahead of the archive. `check` proposed that.
- **Cause:** any other state passed for useless, and a replacement was trusted unread.
- **Fix:** every finished backup needs a proof: another reaches the log's end, and others cover its part of the window, as if it were repaired. Those are read in full. `check` proposes a deletion only if the window is whole.
- **Cost:** a deletion reads at least one backup. Accepting a broken window needs `--allow-last`.
- **Test:** `backup.TestDeletionRefusesTheOnlyBackupInAnyState`, `backup.TestRandomBackupOperations`, `postgres.TestPostgresRestoreStaysOnOneSideOfAStartOver`.
