# A change of async standbys deposed a primary with a slow disk

**Found by** a model tester of membership changes.

**Symptom.** With flushes of 1.6 s and a `failure_timeout` of 2 s, `standby remove` caused a failover. On shared storage each failover caused the next.

**Cause.** The timeout was compared with the age of a whole disk request. Each epoch stores `node.json`, which takes two flushes, and a new segment takes up to five. A removal also releases log, whose manifest writes and deletions queue before a commit's flush.

**Fix.** `vfs.Monitor` tracks every call that changes the disk. A node is unhealthy only if one call has been the oldest in progress for the whole timeout, so neither the number of flushes nor a queue counts. Other calls that complete do not hide one that hangs. Nothing else of an epoch waits for the disk: only a new term or commit set holds back the log, and the thread that answers probes [no longer calls `statx`](bug-committer-calls-statx.md).

**Cost.** Two uncontended locks for each write or flush.

**Test.** `TestChangesOfAsyncStandbysDeposeNoPrimaryWhoseFlushesAreSlow` and `TestOnlyTheEndOfTheOldestCallIsProgress`.
