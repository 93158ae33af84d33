# Reads by time started too early on a former primary

**Found by** a model tester that checked a record of requests against the promises.

**Symptom.** After a freeze and a failover, `read --since` on the old primary returned records from long before that time.

**Cause.** A truncation kept the removed batches' time as the segment's latest. The next segment's name took it, and the bisection of the names then chose too early a segment.

**Fix.** A truncation recomputes the time. The search treats a name's time as an upper bound, and goes on if that segment has no such record, so existing directories answer correctly too.

**Cost.** A truncation reads up to 64 KiB more, or its whole segment if that is a finished one or its times are out of order.

**Test.** `TestTruncatedBatchLeavesNoTimeInASegmentName` and `TestSeekTimeIsExactDespiteANameWithTooLateATime`.
