# One lost witness stopped an intact majority

- **Found by:** the simulator, and a model tester on real processes.
- **Symptom:** a dead fourth witness was removed, and the leader was lost before the others learned of the commit. Two of the three voters ran, and elected nobody.
- **Cause:** this Raft library changes its voters when the entry is applied, so those two still needed three of four.
- **Fix:** a witness without a leader gives Raft the voters of the next epoch in its log, committed or not, as in the Raft thesis. If a leader replaces that entry, the witness applies the inverse change before anything else.
  The two sets differ by one voter, so their majorities intersect. A leader commits an entry of its own term before it proposes a change, so the holder of a competing change cannot be elected.
  This applies to an even number of voters only. From an odd number, the next majority is harder to reach, and includes a majority of the former voters.
- **Failed attempt:** asking the data nodes whether the epoch was committed. The lost leader may have told none of them.
- **Rejected:** applying the entry. A leader must still be able to replace it.
- **Test:** `witness.TestRemovalThatNoOtherProcessLearnedOfLeavesAMajority`, `witness.TestPromotionThatNoOtherProcessLearnedOfLeavesAMajority`, `witness.TestWitnessStopsCountingTheVotersOfAReplacedEntry`.
  The simulator no longer gives `--trust-disks` for a disk that is lost during a change of the voters.
