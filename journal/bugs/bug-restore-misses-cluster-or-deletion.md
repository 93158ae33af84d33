# A restore could miss a cluster, or revive a deleted log

- **Found by:** a model tester, by reading.
- **Symptom:** a cluster that archives only named logs was not found behind a thousand other directories. A restored log that was deleted before it had an object of its own came back at the next restore, from its ancestor.
- **Cause:** only the identity of `default` named a cluster outside the bounded listing of the root. A deletion was recorded only beside an object of that log.
- **Fix:** the proposals are listed too. A deletion is recorded if the log has ancestors, and the store has any object of the cluster.
- **Cost:** one more listing for a command without `--archive-cluster`.
- **Test:** `archive.TestClusterOfNamedLogsIsFoundAmongManyDirectories`, `archive.TestDeletionOfALogWithoutObjectsIsRecordedInItsClustersStore`.
