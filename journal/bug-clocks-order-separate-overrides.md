# Clocks decided between two overrides at separate sites

- **Found by:** a model tester of the witnesses' fixes.
- **Symptom:** a lost site had an override that the survivor never learned of, by a clock that was ahead. When it returned, it replaced the records saved since the survivor's override.
- **Cause:** a higher epoch and forced term were taken as proof that a configuration follows another.
- **Fix:** a configuration lists its earlier forced terms, which shows that two are separate. Each choice by epoch checks that:
  - A node adopts a separate override only from a linearizable read, or from an endorsed witness if it knows no current one.
  - Halted witnesses refuse `--trust-disks`. `--allow-data-loss` keeps their own configuration, skips the other's epochs, and starts a forced term above them.
  - The restart rule follows the override on more disks, since the later one overwrote a majority.
  - A restore of empty witnesses needs `--allow-data-loss` if nodes of both answer.
- **Failed attempt:** forcing that term only if the primary reported. A tester then kept two writable primaries, or had the abandoned log appointed for its higher term.
  The term is now always forced, and such a log ranks last (`witness.TestAdoptionWithoutThePrimaryOutranksTheAbandonedLog`).
- **Still open:** during the halt, `status` and clients that ask a returning node follow its higher epoch. They find no primary, or its primary if that still runs, whose appends `--allow-data-loss` then discards.
  Halted witnesses could tell such a node to give up its role and location; that was not attempted. The fault test below allows this failure.
- **Cost:** changes and failover wait for the operator. A lost site's primary that still runs after an override of its own steps down only once it reaches witnesses with a higher epoch.
- **Test:** `fault.TestSiteThatReturnsWithAnotherOverrideDiscardsNoRecord`, `witness.TestReturningOverrideWithAHigherEpochDoesNotReplaceTheCurrentOne`,
  `witness.TestRestartPassesOverTheDisksOfAnAbandonedOverride`.
