# An outdated witness hid that a disk was emptied

[Disk IDs](../disk-id.md) have replaced `has_lost_log`.

- **Found by:** a model tester of [the fix for emptied disks](bug-emptied-disk-replaces-damaged-log.md).
- **Symptom:** a synchronous standby returned with an empty disk, and first polled a witness that had missed its entry into the commit set. It then replaced a primary with a damaged log, and 7 acknowledged records were lost.
- **Cause:** the node set `has_lost_log` only if its first configuration had it in the commit set.
- **Fix:** every node that starts without a configuration and without log sets it, until the commit set names its process, [it has caught up](bug-partial-copy-replaces-emptied-commit-set.md), or a linearizable read shows that no primary was ever appointed.
- **Failed attempt:** without that second rule, the standbys of a new cluster counted as emptied until its first swap, and 1 of 1,000 simulator seeds (700704) waited for an override.
- **Rejected:** deciding at the first linearizable read, which misses a swap that was proposed before the disk was emptied and commits after that read.
- **Cost:** a new node that crashes before it has stored its first entry into the commit set counts as emptied. That matters only beside a damaged log that nobody can repair: the cluster then waits for the override.
- **Test:** `replication.TestEmptiedNodeReportsALostLogWhateverItsFirstConfiguration`.
