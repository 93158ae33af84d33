# A repair flooded a slow link with duplicates

**Found by** a model tester of the storage layer.

**Symptom.** The standby stopped following, and the primary's memory grew.

**Cause.** The request was repeated every 500 ms, and each repeat queued a whole answer on the replication link.

**Fix.** Repair had since moved to the fetcher, which asks for each range once, on a connection of its own with flow control.

**Cost.** None.

**Test.** `TestEveryUnitIsTakenOnceAndInOrder` in `internal/node/backfill`, and `TestBatchLargerThanTheOutputBoundOfALinkIsRepaired`.
