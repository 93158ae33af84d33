# A crash during a receiver's first check made the fence refuse

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A verified primary crashed just after the receiver had reconnected. The fence failed with `unverified`.

**Cause.** Any failure of a stream's first check replaced the stored result, even the crash itself.

**Fix.** A refused or closed connection keeps a verified result, unless the receiver has read a new exception, or the server still streams when the check fails again.

**Not fixed.** The fence still refuses if that check times out, since a partitioned server may still commit with defaults that changed while it was detached. It also refuses if no check of the timeline has ever succeeded.

**Cost.** A live server that streams, but closes the connection of that check, is reported as `unverified` only after its next keepalive, normally within 2 s. Until then it counts as detached, so a fence checks it itself.

**Test.** `TestCrashDuringTheFirstCheckKeepsTheStoredResult`, `TestFailedFirstCheckIsConclusiveWithoutAValidStoredResult`, and the marked `TestHostCrashDuringTheFirstCheckKeepsTheStoredResult`
