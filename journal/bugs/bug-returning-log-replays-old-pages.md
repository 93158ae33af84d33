# A log that returned to a node could lose its journaled records to old pages

**Found by.** Reading, as an open point of [the interfaces](../many-logs-interfaces.md). An independent model tester reproduced it on the simulated file system.

**Symptom.** A replica was deleted, the node started while its journal was unreadable, and the log returned under its ID. After the next crash, with the journal readable again, recovery took the old replica's pages instead of the new one's.

**Cause.** The deletion removed the log's fence with its manifest. The new manifest took its generation from the pages that the start had read.

**Fix.** Before a deletion, the metadata gets a generation that no page of a deleted log exceeds, and every new log starts there. It is one key for the node, and costs a write only when it grows.
A key for each log was rejected, since nothing would ever delete those.

**Test.** `wal.TestLogThatReturnsOutranksOldPagesThatTheStartCouldNotRead`.
