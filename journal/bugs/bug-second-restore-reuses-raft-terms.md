# A disk of an earlier restore replaced a committed epoch

- **Found by:** a model tester of the core.
- **Symptom:** the witnesses were restored twice at one epoch, the second time without one of them, and committed a change. At the next restart of all, they took that one's log, lost the change and halted.
- **Cause:** a restore derives its Raft term from the epoch, so the earlier restore's log had the higher term.
- **Fix:** the restart rule passes over a log that lacks an epoch which another has applied. Within one Raft history that is never the newest log.
  A witness flushes the commit index of the first epoch after a restore before it applies that, so a power cut does not hide it.
- **Second fix:** that missed an epoch which only a lost leader had applied. So the first leader after a restore commits an ID, and proposes no change before it is applied.
  Every disk that holds a change then has that ID. Among disks at one epoch, the restart rule follows the ID that more of them have, since the later restore emptied a majority.
- **Rejected:** an ID or a time from the operator's command. Two operators who restore at once would give one Raft history two of them, and a clock can be set back.
- **Cost:** version 5 of the witness file, which an earlier release refuses. A restore by an earlier release has no ID, and only the first rule applies to it.
- **Test:** `witness.TestDiskOfAnEarlierRestoreDoesNotReplaceACommittedEpoch`, `witness.TestDiskOfAnEarlierRestoreDoesNotReplaceAnEpochAfterAPowerCut`,
  `witness.TestDiskOfAnEarlierRestoreDoesNotReplaceAnEpochThatOnlyALostLeaderApplied`.
