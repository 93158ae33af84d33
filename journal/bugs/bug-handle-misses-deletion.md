# An idle handle never learned that its log was deleted

**Found by.** The test of [a pending deletion](bug-deleted-log-acknowledges.md), on real processes.

**Symptom.** The append of a handle that no node had told of the deletion waited until its context ended, with "no primary is reachable".

**Cause.** The client makes a linearizable read only if a plain one says that the witness lacks the log. It expected the code `unknown_log` there, as its fake server sent. Real servers send `no_replica`.

**Fix.** The client takes that code, from a plain read only. The fake server now answers as a real one does.

**Tests.** `fault.TestDeletionDoesNotReturnWhileTheCommitSetCanAcknowledge`. `faults run` keeps an idle handle of each log, and requires `ErrLogDeleted` from it.
