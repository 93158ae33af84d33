# A node on a full volume could not store an epoch, and nothing said so

**Found by** a model tester of the storage layer.

**Symptom.** The node logged "cannot store the configuration" every second, with its ballast intact. Without free inodes it led, and `check` was OK.

**Cause.** Only the log's own files could use the ballast, and the error was only logged.

**Fix.** A new epoch or member ID, and the replacement of a lost `node.json`, may use the ballast. A write that still fails is reported as `maintenance_failed`.

**Rejected.** Refusing appends as soon as no inode is free. The log may go on in recycled files, and only further appends release more of them. Appends are refused once a flush needs an inode.

**Cost.** None.

**Test.** `TestNodeWithAFullDiskStoresANewEpochOrReportsTheFailure`.
