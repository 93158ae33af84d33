# A hung archive mount used up the primary's connections

**Found by** a model tester of history.

**Symptom.** Each abandoned read of archived log kept a thread and a connection, until appends were refused at `max_connections`.

**Cause.** A read of a directory ignored its context, and the handler waited for it.

**Fix.** Reads and listings of a directory return when their context ends, or after 30 s without progress. At most 64 are in the file system at once. Keepalives stop after 3 s without progress, so a Go reader tries another node.

**Cost.** A goroutine for each such call.

**Test.** `archive.TestAbandonedReadsOfAHungDirectoryReturnAndKeepFewThreads`
