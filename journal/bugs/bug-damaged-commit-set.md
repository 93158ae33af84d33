# A commit set whose disks all had damage needed an override

- **Found by:** the simulator.
- **Symptom:** after a restart of the whole commit set, nobody was appointed, although an async standby had the damaged batches.
- **Cause:** recovery passed over every damaged log, and nodes repair only from the members of a running term.
- **Fix:** a report has the bounds of its damage. A damaged log counts if another reporting node has that range intact, in a prefix that both share. The appointee then repairs as any primary does.
- **Cost:** if that node fails before the repair, the primary waits for it. Damage that no single other node covers still needs the override.
- **Test:** `sim.TestDamagedCommitSetRecoversFromAnAsyncStandby`, `topology.TestRecoveryAppointsADamagedLogOnlyIfItCanBeRepaired`.
