# Without witnesses, a past stall made writes depend on an async standby

- **Found by:** a model tester of membership changes.
- **Symptom:** with no witness majority, a synchronous standby froze for a second and recovered. When an async standby stopped later, every append was refused.
- **Cause:** the primary proposed a swap that nobody could commit. A proposal cannot be withdrawn, so writes waited for both sets.
- **Fix:** it proposes only if a witness has said in the last 300 ms that it has a leader, or its term has just begun. Until then it can drop the candidate.
  One witness is enough, since one is enough to pass the proposal on.
- **What remains:** a majority that is lost just before or after a proposal. The primary cannot know whether that was committed, so it must wait for both sets.
  It sees the same silence if a partition hides a majority that has committed the swap. That majority then appoints a member of the new set, which may be the candidate,
  and a record saved without the candidate is lost. A promise by the candidate to refuse that appointment would need it to run, and would block the failover instead.
  `sim.TestProposalWithoutWitnessesLeavesWritesIndependentOfItsCandidate` is expected to fail.
- **Test:** `sim.TestStallWithoutWitnessesLeavesWritesIndependentOfAsyncStandbys`.
