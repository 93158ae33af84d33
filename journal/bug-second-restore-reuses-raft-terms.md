# A disk of an earlier restore replaced a committed epoch

- **Found by:** a model tester of the core.
- **Symptom:** the witnesses were restored twice at one epoch, the second time without one of them, and committed a change. At the next restart of all, they took that one's log, lost the change and halted.
- **Cause:** a restore derives its Raft term from the epoch, so the earlier restore's log had the higher term.
- **Fix:** the restart rule passes over a log that lacks an epoch which another has applied. Within one Raft history that is never the newest log.
- **What remains:** a power cut of every witness that had applied that epoch, before any had flushed its commit index. They then halt, as before.
- **Test:** `witness.TestDiskOfAnEarlierRestoreDoesNotReplaceACommittedEpoch`.
