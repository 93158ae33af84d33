# `log place` with a pattern filled the new nodes' disks

- **Found by:** a model tester of the check for free space.
- **Symptom:** four logs that each fitted were placed on nodes with too little space for all. The command exited with 0, and the moved logs then refused appends.
- **Cause:** each log's plan compared only that log with the free space.
- **Fix:** each plan lists its copies, and the command refuses if those of one node do not fit together.
- **Still open:** separate commands, a removal and a rebalance can do the same. A copy would have to stop above the space that appends need.
- **Cost:** none.
- **Test:** `admin.TestCopiesOfSeveralLogsMustFitTogether`. `moves.TestLogsThatFitOnlyOneByOneAreNotBothPlaced` marks the rest.
