# A lost cluster that ran again hid its successor

- **Found by:** model testers (`returned-site-hides-restored-cluster`, `restore-of-two-stores-takes-the-former-cluster`).
- **Symptom:** `postgres restore --archive` exited with 0 without any commit since the disaster. `init` with two stores took the former cluster.
- **Cause:** a restored cluster counted as a drill once its origin had a later record, which PostgreSQL's crash recovery writes by itself. `init` chose by the first store alone.
- **Fix:** the rule by time is deleted: a restored cluster that has added a record always needs `--archive-cluster`. Every store must lead to the same cluster.
- **Cost:** after a drill that appended, commands without a cluster need `--archive-cluster` until the drill's objects are deleted. Three tests asserted the old rule, and now assert the refusal.
- **Test:** `archive.TestLostClusterThatArchivesOldRecordsDoesNotSupersedeItsSuccessor`, `provision.TestEveryStoreMustLeadToTheSameCluster`.
