# Pending connections crashed a primary with a low file limit

**Found by** a model tester of the environment.

**Symptom.** With a limit of 256 open files, 400 connections took every descriptor, and the primary exited at its next segment.

**Cause.** The 320 sockets for admins and handshakes did not scale with the limit.

**Fix.** Below a limit of 1,024, they keep their share of it.

**Cost.** Fewer handshakes at once under such a limit.

**Test.** `transport.TestPendingSocketsLeaveDescriptorsUnderALowLimit`
