# A disk of an earlier restore replaced a committed epoch

- **Found by:** a model tester of the core.
- **Symptom:** the witnesses were restored twice at one epoch, the second time without one of them, and committed a change. At the next restart of all, they took that one's log, lost the change and halted.
- **Cause:** a restore derives its Raft term from the epoch, so the earlier restore's log had the higher term.
- **Fix:** the restart rule passes over a log that lacks an epoch which another has applied. Within one Raft history that is never the newest log.
  A witness flushes the commit index of the first epoch after a restore before it applies that, so a power cut does not hide it.
- **What remains:** the only witness that has applied that epoch loses its disk, and all others restart. They then halt, as before, and lose nothing.
  Their reports equal those of one Raft history in which an entry reached a majority uncommitted, and a later leader lacked it. There the higher term must win, since its entries may be
  committed with a disk that has since been rolled back. A time of the restore in its Raft term would separate the two cases. But two operators who restore at once would then
  give the witnesses different logs, and the higher could replace a committed epoch. It was not attempted, so this case is open.
  `witness.TestDiskOfAnEarlierRestoreDoesNotReplaceAnEpochThatOnlyALostLeaderApplied` is expected to fail.
- **Test:** `witness.TestDiskOfAnEarlierRestoreDoesNotReplaceACommittedEpoch`, `witness.TestDiskOfAnEarlierRestoreDoesNotReplaceAnEpochAfterAPowerCut`.
