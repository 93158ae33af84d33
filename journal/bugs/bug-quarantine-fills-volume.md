# A quarantine on another file system filled it, and the node could not start

**Found by** a model tester that tried to break [the fix for such quarantines](bug-quarantine-across-file-systems.md).

**Symptom.** With `log/` on a large volume of its own, a node that returned after an override exited with "no space left on device", at every start.

**Cause.** The segments were copied to the data directory's volume after the truncation had been recorded, when no error can be undone.

**Fix.** Such a quarantine is in `log/quarantine/`, so it takes only renames. The node's log and `inspect` name it.

**Cost.** It takes space on the log's volume, as it does if there is only one.

**Test.** `TestFullQuarantineLeavesTheLogUsable`.
