# A returning site undid an override

- **Found by:** a model tester of membership changes.
- **Symptom:** witnesses were restored from a node with epoch 3, and an override appointed it in epoch 4. The lost site returned with epoch 7. The new primary
  adopted that, and the records saved since the override were lost. A model tester of the core also found that the reused term made the cursor of a lost record valid,
  and that nodes which returned after skipped epochs exited instead of quarantining.
- **Cause:** witnesses that continue from an old configuration used the lost numbers again. A waiver of the restart rule and an adoption did the same.
- **Fix:** after any of the three, the witnesses record that they may lack epochs, until every member has reported. If the commit set changes before that, the
  change [skips epochs and IDs](bug-second-skip-reuses-term.md). Its term, if new, is forced, and a swap starts one if an unreported member was in the commit set. So that member quarantines what diverges.
  Old images of every witness can go unnoticed. So an override [always skips](bug-override-after-rollback-reuses-term.md).
  As a last defence, neither a node nor an adoption accepts a configuration with a lower forced term.
- **Rejected:** skipping at the restore itself. A node that returns before the commit set changes should halt the witnesses, since its epochs can still be adopted without loss.
- **Cost:** one gap in the epochs, also when none was lost. The first change after such an override waits up to 500 ms for the reports.
- **Test:** `witness.TestOverrideOutranksTheEpochsThatTheWitnessesLost`, `witness.TestFailoverAfterARestoreIsForcedUnlessThePrimaryHasReported`,
  `witness.TestFirstTermAfterSkippedEpochsIsForced`, `witness.TestOverrideAfterAnUnnoticedRollbackUsesNoTermAgain`,
  `sim.TestNodeIgnoresAConfigurationThatAnOverrideAbandoned`, `witness.TestAdoptionDoesNotUndoAnOverride`, `fault.TestSiteThatReturnsWithLostEpochsFollowsTheOverride`.
