# The primary understated a standby's lag by the delay of its acknowledgement

**Found by** a model tester that checked a record of requests against the promises.

**Symptom.** After a one-way partition of 1.3 s, `status` and the metric gave 0.4 s for a paused standby.

**Cause.** The primary aged the standby's staleness from the arrival of its acknowledgement.

**Fix.** It is aged from the stamp that the acknowledgement echoes, plus the time for which the standby held that.

**Cost.** The reported lag includes one more round trip.

**Test.** `TestPrimaryCountsTheDelayOfAnAcknowledgementAsLag`.
