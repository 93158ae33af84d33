# A restore took a lost cluster that was powered on again, not its successor

- **Found by:** a model tester of the operator's tools.
- **Symptom:** without `--archive-cluster`, `init --from-archive` exited 0 without any record of the successor.
- **Cause:** the original uploaded a few old records after its restart. An object has the time of the checkpoint after it, so the original seemed to have gone on since the successor's end.
- **Fix:** the original must have a record whose own time is after that end. Otherwise, also if that cannot be read, the command lists the clusters.
- **Failed attempts:** none.
- **Cost:** a search by time, if both clusters have records after the fork.
- **Test:** `archive.TestLostClusterThatArchivesOldRecordsDoesNotSupersedeItsSuccessor`.
