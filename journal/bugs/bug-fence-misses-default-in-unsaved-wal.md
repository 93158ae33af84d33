# The fence missed a default that was set and reset without the log

**Found by.** An independent model tester of the fence.

**Symptom.** While no receiver ran, the `COMMIT` of an `ALTER ROLE ... SET synchronous_commit` was canceled, and so took effect. The role committed, and reset the default. The fence checked the running server, and exited with 0. So it did while a receiver was catching up.

**Cause.** The catalog showed no default, and only saved WAL was scanned for changes. The README called this inherent, but a server that answers can supply its WAL.

**Fix.** The fence scans the WAL that the log lacks, and refuses for a change that is visible. A receiver reports the server as `unverified` until it has saved its backlog, and for a fence the WAL up to that check. It does not store that, so a lag forbids no failover after the loss of the host.

**Cost.** The fence of a server that answers is refused if the receiver lags by over 500 ms, or without one if that WAL takes over 5 s to read.

**Test.** `TestPostgresFenceSeesADefaultThatWasSetAndResetWithoutTheLog`
