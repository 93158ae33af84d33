# A disk that filled fast lost a second log's small hold

**Found by.** The simulator; it was a known issue.

**Symptom.** One log grew by 1.6 MB/s into a margin of 800 KiB. The largest hold was dropped, and in 2 of 12 seeds so was a small hold of another log, whose standby then needed a resync.

**Cause.** A hold is dropped 2 s before its own log's rate would fill the disk. The rate of the other logs did not count, so the space of an idle log's hold returned too late.

**Fix.** A hold is charged up to the margin plus what all logs appended in about the last second, so a large one reaches its limit that much earlier. A hold below the margin is charged as before. All of 24 seeds pass.

**Rejected.** Counting a dropped hold as free. The node learns of the drop only just before it releases the log, and some holds are never dropped.

**Cost.** A large hold goes about a second of the node's writes earlier. If it cannot be dropped, its log is refused that much earlier.

**Test.** `TestLargestHoldIsDroppedBeforeAnotherLogLosesItsHoldOrStops`, which no longer permits the loss.
