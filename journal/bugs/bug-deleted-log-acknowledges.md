# A log acknowledged appends after its deletion had returned

**Found by.** Reading, and then a test that cuts a commit set off from the witnesses.

**Symptom.** `log delete` returned, a new log took the name, and an open handle was still told that its appends were saved. They were deleted when the partition ended.

**Cause.** A commit set saves appends without the witnesses, by design. The deletion returned when the witnesses had committed it. With `--wait` it asked only the nodes that it could reach.

**Fix.** A deletion is pending until one member of the last commit set has acknowledged its tombstone. That set can no longer change, and a save needs all of it, so one is enough.
While it is pending, the witnesses give no answer that reveals it: not to the deletion, to its retry, to a linearizable read of the name, or to a creation with that name.
Members that leave the cluster do not count, so an operator can give up a set that is gone for good.

| Option | Verdict |
|---|---|
| Wait in the command | HTTP callers, and a second operator who creates the name, would not wait. A retry has no record from which to learn the commit set. |
| Wait for every replica | One dead asynchronous standby would block the name. |
| A lease for each primary | Writes would stop with the witnesses. |

A node acknowledges after it has deleted the files, so the deletion of a very large log can end with status 4 although its members have stopped serving it.

**Tests.** `fault.TestDeletionDoesNotReturnWhileTheCommitSetCanAcknowledge`, and the episode `log-deletion` of `faults run`.
