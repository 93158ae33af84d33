# A trim deleted the last intact copy of a member's window

- **Found by:** an independent model tester, on real processes.
- **Symptom:** 100 bytes of a segment were overwritten on the only member with a window of its own. `trim` exited with 0, the other nodes deleted that log,
  and the next read lost 298 records. A shorter window in the policy did the same.
- **Cause:** the member's report counted as proof of its copy, and does not show damage that no read has found. A removal and `standby set` already waited for a verification.
- **Fix:** that log stays [unconfirmed](../window-changes.md) until the member has read it from its device. Like other unconfirmed log, it yields when a node is short of space.
  - Only members with windows of their own read, and only the segments that another node would release. Archived log is not read.
  - A later trim joins the running verification. A new epoch for each would restart it, and that of a removal too.
  - The ledger has the last verified deletion. Otherwise each new primary would keep log for a stopped member that had read it long ago.
  - Each node reports the position of its trim, which the primary cannot locate if it precedes its own log.
- **Rejected:** treating every member as having a shorter window. Frequent trims would restart that handover, and each would read the archive.
- **Tests:** `sim.TestDeletionWaitsUntilALongerWindowHasRepairedUndetectedDamage`, `sim.TestTrimOfAMembersWindowWaitsUntilALongerOneHasRepairedUndetectedDamage`,
  `sim.TestVerifiedDeletionKeepsNoLogForAStoppedMember`.
