# Trials for the commit set made standbys flap between their relay and the primary

**Found by** CI, on a machine whose flushes all took about 100 ms.

**Symptom.** Every few seconds the primary logged that each target "does not keep up with its relay", and fed it directly for 2 s.

**Cause.** Slow commits keep candidates warm. The primary feeds a warm target itself and did not measure it, but let its timeout run. And a warm relay has unsaved log, which it may not pass on, but which counted as its targets' lag.

**Fix.** The timeout does not run during a trial, and a target is compared with its relay's saved log.

**Cost.** None.

**Test.** `TestTargetReturnsToItsRelayAfterATrial` and `TestUnsavedLogOfAWarmRelayIsNoLagOfItsTargets`. The test on real processes has no such trial, because it needs all standbys of the site relayed at one moment.
