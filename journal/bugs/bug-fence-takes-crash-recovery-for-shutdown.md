# The fence took a crash recovery for a shutdown

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** After a backend's crash, an idle primary that was not pinned was cut off and reloaded. The fence passed.

**Cause.** A crash recovery ends with a shutdown checkpoint too, and keeps the start time, by which the receiver told that the server ran again.

**Fix.** A shutdown checkpoint from before the session's start has not ended the timeline. The append that holds it says so, and drops the pin until a check has read that again.

**Cost.** None.

**Test.** `TestPostgresFenceTakesNoCrashRecoveryForAShutdown`
