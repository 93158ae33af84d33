# A second restore left out the logs that the first had not archived yet

**Found by.** An independent model tester, by reading, and then on real processes.

**Symptom.** A restored cluster added a record to one log, and was lost before it had stored a term history of every other. `init --from-archive` then dropped each log without a catalog entry
with a warning, and refused each log with one until it was excluded. The first cluster's objects had all their records, but no command could bring them into the same cluster.

**Cause.** The selection took each log from the chosen cluster alone.

**Fix.** A log of which the chosen cluster has no segment comes from the latest ancestor that has it, unless either has deleted it. The store cannot tell such a log from one that the first
restore excluded, or that the ancestor created later, so those come back too, with a warning. A surplus log can be deleted, and a missing one cannot be added.

A restored cluster of 201 logs that was killed as soon as it had archived one new record had no segment of 20. With the fix, all 201 were read back whole.

**Test.** `archive.TestSecondRestoreKeepsTheLogsThatTheFirstHadNotArchivedYet`.
