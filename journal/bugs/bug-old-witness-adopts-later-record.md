# Witnesses of the old build adopted a record of the next cluster version

- **Found by:** an independent model tester, in the simulator.
- **Symptom:** witnesses that were restored, with their build, from images before a finalization accepted `failover --trust-disks`, and then all exited.
  The adopted record stayed committed, so the fields that the old build does not know would be lost.
- **Cause:** a witness checked the version of a record when it applied it, which is after the leader has decoded and proposed it.
- **Fix:** the leader refuses to adopt a record that requires a later version, and says to install the release.
- **Cost:** none.
- **Test:** `sim.TestOldBuildsOfTheWitnessesAdoptNoRecordOfTheNextVersion`.
