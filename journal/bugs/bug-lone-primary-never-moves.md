# A log with `sync_standbys` 0 never reached its home site

**Found by.** `TestRandomFaultsWithManyLogs`, seeds 219, 708 and 27120078.

**Symptom.** The log waited for ever with two replicas for a placement of one, and its primary's node could not be removed.

**Cause.** Only a synchronous standby can take over, and a switchover was refused without one.

**Fix.** The target of a switchover enters the commit set even if `sync_standbys` is 0, and the old primary leaves it afterwards. A commit set that is larger
than the policy already followed any lowering of `sync_standbys`. The planner requests that switchover for a primary that is surplus, leaving or not eligible.

**Rejected.** Letting the witnesses raise `sync_standbys` and lower it again. That changes an operator's policy, and stops writes if the target dies.

**Cost.** Writes wait for the target for about a second. If it dies then, they wait until the witnesses have taken it out again. A rebalance moves no such primary.

**Test.** `sim.TestPrimaryWithoutASynchronousStandbyMoves`, `sim.TestLonePrimaryResumesWritesAfterItsSwitchoverTargetDies`
