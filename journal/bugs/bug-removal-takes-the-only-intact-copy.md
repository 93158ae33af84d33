# A removal took the only intact copy

**Found by** the simulator, whose fault model then excluded both cases, and by a model tester on real processes.

**Symptom.** `standby remove` succeeded, and saved records were lost. In one case every remaining copy of a segment had a flipped bit that no read had found.
In the other the primary had one, and the replacement of a retiring synchronous standby was wiped while the proposal of the swap was delayed.

**Cause.** A copy counted unless its damage was known. And the swap also completed the removal, on evidence from the time of its proposal.

**Fix.** A reachable member always retires first. Once it is outside the commit set, the primary asks the others to read, from the device, the log that it has.
Only log that was read since then counts as a copy. Damage that this finds is repaired from the retiring member. A member whose window was shortened
keeps its older log in the same way. Archived objects that would become the only copy are read too, which a second tester found missing. The fault model has neither exclusion any more.

**Cost.** The removal of a running member takes a second epoch, and as long as the others need to read its log with the bandwidth that commits leave.
A new primary or a restart begins the reading again. A stopped member without a longer window still goes at once, unverified; its disk is untouched, and `standby resync` takes it back.

**Test.** `sim.TestRetiringMemberRepairsUndetectedDamageBeforeItLeaves`, `sim.TestDelayedCommitSetProposalDoesNotRemoveTheOnlyIntactCopy`,
`sim.TestMemberWithAShorterWindowRepairsUndetectedDamageBeforeItReleases`, `sim.TestArchiveIsVerifiedBeforeItHasTheOnlyCopy`.
