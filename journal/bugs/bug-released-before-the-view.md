# Covered log was called released while the node released it

**Found by** a model tester who checked a record of clients' requests.

**Symptom.** With no fault, a read at the start of a node's window failed as `released`, although another member had the record.

**Cause.** The log releases a segment before the next view is published. By the old view the node still stored the offset, so it listed no other holder.

**Fix.** A read that meets this state waits for the next view and starts again, by offset and by time.

**Cost.** None.

**Test.** `reads.TestCoveredLogIsNotReleasedBeforeTheViewShowsItsRelease`
