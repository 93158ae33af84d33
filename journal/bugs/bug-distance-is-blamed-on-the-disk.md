# The disk of a remote standby was blamed for its distance

**Found by** the simulator, in about 1 seed of 100 (seed 99 of the test).

**Symptom.** With flushes of 4 ms, the status named the disk of a remote synchronous standby as the bottleneck instead of its link.

**Cause.** The median of 16 delays was explained with the longer of the last two flushes. One slow flush decided.

**Fix.** Each sample records its own cause, and most must agree. See [diagnoses need evidence](../diagnoses-need-evidence.md).

**Test.** `sim.TestDistanceOfARemoteStandbyIsNotBlamedOnItsDisk`, `commitset.TestOneSlowFlushDoesNotMakeADiskTheBottleneck`.
