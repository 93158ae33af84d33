# Clocks decided between two overrides at separate sites

- **Found by:** a model tester of the witnesses' fixes.
- **Symptom:** a lost site had an override that the survivor never learned of, by a clock that was ahead. When it returned, it replaced the records saved since the survivor's override.
- **Cause:** a higher epoch and forced term were taken as proof that a configuration follows another.
- **Fix:** a configuration lists its earlier forced terms, which shows that two are separate. Each choice by epoch checks that:
  - A node adopts a separate override only from a linearizable read, or from an endorsed witness if it knows no current one.
  - Halted witnesses refuse `--trust-disks`. `--allow-data-loss` keeps their own configuration, skips the other's epochs, and starts a forced term above them.
  - They also tell each node with a higher epoch, after a linearizable read. If it lacks their override, it gives up its roles and gives clients no location.
  - The restart rule follows the override on more disks, since the later one overwrote a majority.
  - A restore of empty witnesses needs `--allow-data-loss` if nodes of both answer.
- **Failed attempt:** forcing that term only if the primary reported. A tester then kept two writable primaries, or had the abandoned log appointed for its higher term.
  The term is now always forced, and such a log ranks last (`witness.TestAdoptionWithoutThePrimaryOutranksTheAbandonedLog`).
- **Clients:** one that had asked a returning node kept its higher epoch, and found no primary. The node now names its term as abandoned, and a client
  or a status collector that holds it accepts a lower epoch again.
  One that reaches no node of that site [asks the witnesses](bug-client-keeps-abandoned-epoch.md).
- **Cost:** changes and failover wait for the operator. A lost site's primary that still runs [stops saving](bug-abandoned-primary-keeps-saving.md) at the first contact.
- **Test:** `fault.TestSiteThatReturnsWithAnotherOverrideDiscardsNoRecord`, `witness.TestReturningOverrideWithAHigherEpochDoesNotReplaceTheCurrentOne`,
  `witness.TestRestartPassesOverTheDisksOfAnAbandonedOverride`, `session.TestSessionLeavesAnAbandonedTermForALowerOne`.
