# A spare's report ended the fence's wait for another receiver

[The fence now passes only on proof](../postgres-fence-proof.md), which replaces the design below.

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** A receiver read an empty `synchronous_standby_names` in an outage of the log, and the database crashed. A spare reconnected first, the fence exited with 0, and 100 returned commits were lost.

**Cause.** Any receiver's report ended the fence's wait of 3 s. That time also included an outage during its first query.

**Fix.** The log's primary says how long it has had reports without a gap of 1.5 s. The wait ends early only once that is 3 s, and starts at the primary's first answer.

**Failed attempts.** None. Waiting always would have delayed every failover after a crash by 3 s.

**Cost.** One JSON field. A fence after a crash waits up to 3 s if the receiver has just connected to the log's primary, or if that is of an earlier release.

**Test.** `TestPostgresFenceWaitsForAReceiverAfterASpareHasReported`
