# A window that grew while members were cut off was followed by a recorded loss

- **Found by:** the simulator, in one of 30,000 new seeds (71021093 at 14876c23).
- **Symptom:** three members were cut off, and `history_until_trim` was set, where the policy's window had been 1 s. After their return, the primary recorded the loss of 25 records, although no disk had failed.
- **Cause:** the baseline had one set of absent log for all windows. Log that only a cut-off member had, and that was owed to a window which that member knew, so became owed to the new one.
  The member then released it by its former windows.
- **Fix:** [each window has its own absent log](../window-changes.md), in the baseline and in the primary's memory.
- **Test:** `sim.TestWindowThatGrowsWhileAMemberIsCutOffRecordsNoLoss`.
