# The right `append` could end a PostgreSQL fence

**Found by.** A model's review of the documented limits; a model tester then reproduced it.

**Symptom.** A copy of the last record of WAL let the old primary commit again, with no audit entry. A fence after WAL in one append needed no right either.

**Cause.** Any WAL ends a fence that is not repeated after it, and the node knew nothing of the fence in force.

**Fix.** The primary follows the timeline and the fence at the end of a log of WAL, and reads them from its disk when a writer without the right `fence` first appends. Such an append may not start a fence, continue a fenced timeline without repeating the fence, or return to an earlier timeline.

**Cost.** The first append of such a receiver in a term is retried once.

**Test.** `fence.TestRightToAppendNeitherEndsNorStartsAFence`
