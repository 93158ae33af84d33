# The disk of a remote standby is blamed for its distance (open)

**Found by** the simulator, in about 1 seed of 100.

**Symptom.** With flushes of 4 ms, the status named the disk of a remote synchronous standby as the bottleneck instead of its link.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** `sim.TestDistanceOfARemoteStandbyIsNotBlamedOnItsDisk` marks it, and fails unless it is rare.
