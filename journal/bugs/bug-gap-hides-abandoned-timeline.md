# A gap after an abandoned timeline made intact backups count as useless

- **Found by:** a model tester of the base backups.
- **Symptom:** the archive had a gap at the start of timeline 3, and the database had left timeline 2. `backup list` showed all earlier backups as `lacks_wal`, `restore` refused them, and `check` proposed to delete them.
- **Cause:** the history of a timeline that is no ancestor of the last was read from its last record, and the search for that ended in the gap.
- **Fix:** any section has the history, so the last one before the gap serves. The timeline's end stays unknown, and a restore to it is refused.
- **Test:** `postgres.TestPostgresBackupsAcrossTimelinesAndAGapRestoreStockRows`.
