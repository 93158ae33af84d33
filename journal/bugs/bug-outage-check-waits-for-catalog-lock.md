# A catalog lock can delay commits after an outage of the log

Fixed since [the fence passes only on proof](../postgres-fence-proof.md), which replaces the design below. No check precedes the stream of a server that the log's state describes. Test: `TestPostgresCatalogLockOfAWaitingCommitDelaysNoStream`.

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** The log refused appends while the `COMMIT` of `VACUUM FULL pg_class` waited. Commits resumed 4.7 to 7.5 s after the log's standbys were started, against 0.9 to 1.6 s in release 60091fb, in 6 runs each. Nothing was lost.

**Cause.** It is a cost of the [check between refused streams](bug-role-default-unseen-while-log-refuses-writes.md), which `awaitLog` completes before the next stream. The waiting `COMMIT` holds a lock that blocks the check's login or queries,
and only that stream can release it. So the check runs until `settingsTimeout` (5 s), and `runPrecheck` then until `precheckTimeout` (1 s).

**Failed attempts.** None: no fix was tried.

**Untried.** Run the check concurrently with the next session, or cancel it once the log accepts appends. A shorter timeout alone would miss the exceptions of a slow server.

**Test.** The marked `TestCatalogLockDoesNotDelayTheStreamAfterAnOutage`
