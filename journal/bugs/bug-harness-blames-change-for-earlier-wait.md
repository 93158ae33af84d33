# `faults run` blamed a standby change for a wait that began before it

**Found by.** Runs in the first seconds of a new virtual machine, and CI.

**Symptom.** Promise 4 was reported as violated. In the run that was traced, appends waited from 10.8 s before the removal until 0.24 s after its start.

**Cause.** The load begins with a record of 16 MiB through a client whose buffer has 256 KiB, so hundreds of appends queue behind it. The episode waited for that record, and began the change at once. The queued appends ended during the change, with their whole wait.

**Fix.** An episode that measures waits begins when every earlier append has an outcome. If one has none within the recovery timeout, the run fails. The limit and the load are unchanged.

**Cost.** None.

**Test.** `TestAppendIsPendingUntilItHasAnOutcome`. `TestFaultsRunChecksEveryPromise` showed it in some runs under the race detector on a busy machine.
