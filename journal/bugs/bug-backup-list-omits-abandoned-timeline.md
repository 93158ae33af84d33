# `backup list` gave an abandoned period to the new timeline

- **Found by:** model testers (`backup-list-omits-abandoned-timeline`, `gap-in-abandoned-timeline-refuses-restore`).
- **Symptom:** a restore to a listed time exited with 0 and the rows of an earlier one. A gap in abandoned WAL refused the present timeline.
- **Cause:** a backup had one end: that of its first run of offsets, on the newest timeline.
- **Fix:** the end is found for each timeline, along its own history. Every timeline with abandoned transactions has a range, and its child begins when the log got it. A time in between needs `--target-timeline`.
- **Cost:** a few reads for each timeline. `TestPostgresRestorePicksTheBackupForItsTarget` asserted the old ranges, and now restores both ends of the longer one.
- **Test:** `postgres.TestPostgresRestoreResolvesItsTargetOnce`, `backup.TestRandomBackupOperations`, `backup.TestGapInAbandonedWALSparesTheLatestTimeline`.
- **Corrected script:** the set-up of `backup-list-omits-abandoned-timeline` fences a running server that is not pinned, which the fence now refuses. The copy passes `--accept-async unverified`.
