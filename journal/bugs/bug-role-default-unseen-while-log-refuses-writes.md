# No check completed while the log refused appends

[The fence now passes only on proof](../postgres-fence-proof.md), which replaces the design below.

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** The log's standbys were down, and an operator made a role asynchronous. The database crashed 25 s later, the fence exited with 0, and 100 returned commits were lost.

**Cause.** The receiver checked the server outside a stream only while the log answered nothing. This log answered reads, and refused each stream's first append, which canceled that stream's check.

**Fix.** While the log keeps failing sessions, the receiver completes a check between them, at most once a second. The exceptions of the check before a stream also count if the stream ends first.

**Failed attempts.** None.

**Cost.** One more login a second during such an outage. A [catalog lock can delay commits](bug-outage-check-waits-for-catalog-lock.md) after it.

**Test.** `TestPostgresFenceSeesADefaultThatWasSetWhileTheLogRefusedAppends`
