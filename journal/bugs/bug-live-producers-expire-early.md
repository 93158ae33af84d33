# Live producers left the deduplication window early

**Found by** a model's reading of the code.

**Symptom.** A retry could end as `expired` within the hour. Shown in tests only.

**Cause.** A producer's close was not logged, so a successor counted closed producers against the limit of 65,536. Idle time was the difference of two wall clocks, so one that was ahead expired every producer.

**Fix.** A later batch has an entry without records for each close. A step of over a minute between two batches does not count as idle time.

**Cost.** 20 bytes of log for each close. In a log with less than one append a minute, a producer that does not close stays until the limit on their number.

**Test.** `replication.TestClosedProducerLeavesTheTableOfASuccessor`, `replication.TestProducerExpiresByIdleTimeAndNotByAStepOfTheClock`
