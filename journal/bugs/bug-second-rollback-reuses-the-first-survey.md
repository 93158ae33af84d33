# A second rollback of the witnesses reused the survey and the override of the first

**Found by.** An independent model tester, with two restores in a row and different nodes down.

**Symptom.** The witnesses' images were from a time at which a node had not answered since a restore. After a rollback to them, a node showed a lost epoch of one log.
Another log failed over all the same, although its primary was silent and could have swapped the successor out in a lost epoch.

**Cause.** A halt began a loss only if none was open. The open one had that primary's old report, the log's old skip, and the old `--allow-data-loss`.

**Fix.** A halt also begins a new loss if the witnesses have restarted without a leader since the open one began. Every node is then asked again.
If that restart lost nothing, the cost is one more skip for each log that changes, and perhaps a repetition of `--allow-data-loss`.

**Test.** `witness.TestSecondRollbackTrustsNoReportOrOverrideOfTheFirst`.
