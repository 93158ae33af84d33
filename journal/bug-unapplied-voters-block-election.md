# One lost witness stopped an intact majority

- **Found by:** the simulator, and a model tester on real processes.
- **Symptom:** a dead fourth witness was removed, and the leader was lost before the others learned of the commit. Two of the three voters ran, and elected nobody.
- **Cause:** this Raft library changes its voters when the entry is applied, so those two still needed three of four.
- **Fix:** a witness without a leader asks the data nodes. If they have the epoch that is next in its log, it gives Raft that epoch's voters, and leaves the entry unapplied.
  That is safe: those voters are committed, so their majorities intersect those of the sets before and after, and the elected log has the committed entry.
  One of two voters needs no such proof: every later leader needs its vote, and so has the entry.
- **Rejected:** applying the entry. It may be a copy from an earlier Raft term, which a leader must still be able to replace.
- **What remains:** with three or more former voters, a second of which is down: if no node learned of the epoch either, nothing shows that it was committed, and the former voters still need their majority.
  The survivors then hold exactly what they would if the entry had never been committed, and the lost witness was one that the former voters cannot do without.
  To count the voters of an uncommitted entry, as the Raft thesis does, would end the wait. This library cannot undo that when a leader replaces the entry,
  and a witness that kept the wrong voters could elect a second leader. That was not attempted, so this case is open.
  The simulator gives `--trust-disks` for this case only, and where a demotion leaves no intact majority. It also destroys disks during a pending removal now, up to a minority of the remaining voters.
  `witness.TestRemovalThatNoOtherProcessLearnedOfLeavesAMajority` is expected to fail.
- **Test:** `witness.TestRemovalThatOnlyALostLeaderAppliedLeavesAMajority`, `witness.TestPromotionThatOnlyALostLeaderAppliedLeavesAMajority`,
  `witness.TestPromotionThatNoOtherProcessLearnedOfLeavesAMajority`.
