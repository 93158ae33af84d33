# `check` was critical for a hold that was in the archive

**Found by:** a model tester of the operator's tools.

**Symptom:** A stopped standby whose hold was archived got a countdown that never ended, and the advice to remove it.

**Cause:** The forecast let the hold grow at the write rate, although the archive took it off the nodes.

**Fix:** There is no forecast while the hold is in an archive whose uploads keep up. It returns when they fail or fall behind.

**Cost:** None.

**Test:** `TestHoldInAWorkingArchiveHasNoTimeLimit`.
