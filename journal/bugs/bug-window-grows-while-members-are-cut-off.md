# A window that grew while members were cut off was followed by a recorded loss (open)

- **Found by:** the simulator, in one of 30,000 new seeds.
- **Symptom:** three members were cut off, and `history_until_trim` was set, where the policy's window had been 1 s. After their return, the primary recorded the loss of 25 records that had been older than that window, although no disk had failed.
- **Cause:** not traced. The new window probably counted on log that only a cut-off member had last reported, and that it then released under its old window.
- **Failed attempts:** none was made.
- **Test:** `sim.TestWindowThatGrowsWhileMembersAreCutOffRecordsNoLoss`, expected to fail. It replays that seed.
