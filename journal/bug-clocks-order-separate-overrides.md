# Clocks decided between two overrides at separate sites

- **Found by:** a model tester of the witnesses' fixes.
- **Symptom:** a lost site had an override that the survivor never learned of, by a clock that was ahead. When it returned, it replaced the records saved since the survivor's override.
- **Cause:** a higher epoch and forced term were taken as proof that a configuration follows another.
- **Fix:** a configuration lists its earlier forced terms, which shows that two are separate. Each choice by epoch checks that:
  - A node adopts a separate override only from a linearizable read, or from an endorsed witness if it knows no current one.
  - Halted witnesses refuse `--trust-disks`. `--allow-data-loss` keeps their own configuration, skips the other's epochs, and starts a forced term above them.
  - The restart rule follows the override on more disks, since the later one overwrote a majority.
  - A restore of empty witnesses needs `--allow-data-loss` if nodes of both answer.
- **Rejected:** a forced term without a running primary. It would reset the known saved offset before an appointment could use it, so that appointment skips instead.
- **Cost:** changes and failover wait for the operator. A lost site's primary that still runs after an override of its own steps down only once it reaches the witnesses.
- **Test:** `fault.TestSiteThatReturnsWithAnotherOverrideDiscardsNoRecord`, `witness.TestReturningOverrideWithAHigherEpochDoesNotReplaceTheCurrentOne`,
  `witness.TestRestartPassesOverTheDisksOfAnAbandonedOverride`.
