# Repeated writer fences blocked the override

- **Found by:** a model tester of clients and consumers.
- **Symptom:** while an application repeated its fence, `failover --allow-data-loss` and `witness remove` failed with "no majority of the witnesses is available".
- **Cause:** these need two rounds within one epoch, and only [trims](bug-trims-starve-other-changes.md) yielded to them.
- **Fix:** `Kind.IsRoutine` covers both kinds, wherever trims were deferred.
- **Cost:** a fence can wait 3 s for an operator's change.
- **Test:** `sim.TestFrequentWriterFencesDoNotStarveAWitnessRemoval`.
