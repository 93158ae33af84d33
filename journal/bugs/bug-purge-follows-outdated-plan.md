# A purge could delete the objects of a live log

**Found by.** An independent model tester, by reading.

**Symptom.** If the witnesses lost a deletion, the log's uploader superseded its record in the catalog. A purge that was waiting for the operator's confirmation then deleted every object, the new entry included.

**Cause.** Only the plan checked the catalog, and the prompt may stay open for any time.

**Fix.** The execution plans again. The store has no transactions, so a revival during the deletions themselves is still missed; the uploader then reports that log as lost, and stores what the nodes have.

**Test.** `archive.TestPurgeSparesALogThatIsLiveAgainSinceThePlan`.
