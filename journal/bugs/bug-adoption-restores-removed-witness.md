# An adoption gave a removed witness its vote back

- **Found by:** a model tester of membership changes.
- **Symptom:** after a rollback of the witnesses' disks and `failover --trust-disks`, a removed witness voted again, and an added one was gone.
- **Cause:** the adoption keeps the rolled-back list of witnesses, because Raft changes one voter at a time. Nothing applied the difference afterwards.
- **Fix:** the adoption adds the missing witnesses as learners, [once they fit](bug-adoption-adds-conflicting-witness.md). The leader removes those that the adopted epoch lacks, as soon as the others are a reachable majority.
- **Cost:** one epoch for each. The removed witness has a vote until its epoch is committed.
- **Test:** `witness.TestAdoptionRepeatsTheLostChangesOfWitnesses`.
