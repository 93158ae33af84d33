# The scheduler took its own queue for jitter

**Found by:** the simulator, under about 6 seeds in 100.

**Symptom:** A primary without synchronous standbys, serving history on a full interface, kept a queue of up to 520 ms in front of its replies.

**Cause:** A queue that recurs counts as jitter, on the assumption that the first one lowered the capacity. If that one could not be measured, the sample that ended the second raised the jitter first, and under jitter the capacity is never lowered. Each later queue raised the jitter further.

**Fix:** The capacity is measured under the jitter from before that sample. No run of 100 then exceeded the limit.

**Cost:** None seen. In about 1 run of 100 the capacity is still estimated too low for some seconds, as before; the README lists that.

**Test:** `TestRecurringQueueLowersTheCapacityBeforeItCountsAsJitter`, and `TestSourcesOfHistoryKeepTheirQueuesShort`.
