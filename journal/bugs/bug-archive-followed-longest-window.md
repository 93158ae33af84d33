# One node's long window made the archive fill the other disks

- **Found by:** a model tester of history.
- **Symptom:** setting `archive_url` stopped writes, and `archive_on_full = gap` had no effect under a primary with a window of its own.
- **Cause:** the archive's start and its gaps were taken from the primary's log and windows, and the uploader sent its oldest log first.
- **Fix:** the archive starts with the log of the members with the shortest window. Older log follows newest first, and is claimed once it is stored. A gap reaches to the windows of the node whose disk fills.
- **Failed attempt:** starting with the policy's window gave up the log that was held until the store was first reached. `sim.TestLogIsHeldUntilANewArchiveIsFirstReached` covers that.
- **Cost:** no node holds that older log for the archive.
- **Test:** `sim.TestNewArchiveMakesNoNodeCopyALongerWindow`, `sim.TestGapIsRecordedUnderAPrimaryWithALongerWindow`, `archive.TestLogBeforeTheStartIsUploadedAfterHeldLog`.
