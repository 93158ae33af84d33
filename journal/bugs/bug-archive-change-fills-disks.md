# A pending change of `archive_url` filled the disks

- **Found by:** a model tester of the fix that made that change wait.
- **Symptom:** while a member that had to verify its copy was dead, no node released log, and writes stopped. `disk_full` advised a trim or a shorter window, which freed nothing.
- **Cause:** the change keeps all log for the next archive, and that hold had no limit.
- **Fix:** the primary commits `cancel_archive_change` when a disk is about to fill and the change alone keeps its oldest segment. It does so before it drops a standby's hold. The old archive stays, so no copy is given up. A trim or a shorter window frees space again, since it causes the same cancellation.
- **Cost:** a new kind of change. The operator must repeat the command once the member is back or the disk has room.
- **Test:** `sim.TestPendingChangeOfArchiveDoesNotFillADisk`.
