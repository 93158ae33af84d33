# `check` was critical for a hold that was in the archive

**Found by:** a model tester of the operator's tools.

**Symptom:** A stopped standby whose hold was archived got a countdown that never ended, and the advice to remove it.

**Cause:** The forecast let the hold grow at the write rate, although the archive took it off the nodes.

**Fix:** There is no forecast while the hold is in an archive whose uploads keep up. It returns when they fail or fall behind.
That at first missed a standby that was still inside its history window. And the forecast in an outage took the archive's own hold for the log that is not archived, so `archive release` reset it; it now measures from the archive's end.

**Cost:** None.

**Test:** `TestHoldInAWorkingArchiveHasNoTimeLimit`, `TestArchivedHoldInsideTheWindowHasNoTimeLimit`, `TestArchiveReleaseKeepsTheTimeLimitOfAHold`.
