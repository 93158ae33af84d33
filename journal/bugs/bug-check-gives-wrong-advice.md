# `check` gave wrong advice for a slow primary disk, and for a connected standby

- **Found by:** a model tester of the core.
- **Symptom:** while flushes of 2.5 s stalled writes, `check` said "repair the network". It told a connected standby that needs a resync that it joins "once it is connected".
- **Cause:** `primary_suspected` ignored the witnesses' reason. `needs_resync` had no text for a standby whose link has not been tested yet.
- **Fix:** the first names the disk if that is the reason, and the second names the test.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `admin.TestSuspicionOfAnUnhealthyPrimaryNamesItsDisk` and `admin.TestConnectedStandbyThatNeedsAResyncIsNotToldToConnect`.
