# A primary without synchronous standbys underuses a full interface (open)

**Found by** the simulator, in about 2 seeds of 100.

**Symptom.** With `sync_standbys = 0`, one remote standby and an interface of 6 MB/s, 21 to 69% of the interface is used for a second or more. Commits are not delayed.
In 1 of 70 seeds, a synchronous standby that served history used only 58% of its interface. That run has not been traced.

**Cause.** The first queue cuts the capacity to between 1 and 4 MB/s, and it then hardly grows. Traces show two reasons, and leave a third unexplained:

- Below the write rate the standby lags, and the link of a lagging standby gives no samples.
- One grant takes 2.7 ms on that interface, which looks like a queue. That sets ceilings and halves the probes.
- Some seeds stay near 3.6 MB/s with both removed.

**Failed attempts.** Over 330 seeds each, neither was kept:

- Samples without a queue from lagging standbys too. At least 5 seeds still used under 55%.
- That, and no delay below half a grant's time counted as a queue. At least 5 seeds still used under 57%.

**Test.** `TestSourcesOfHistoryKeepTheirQueuesShort` allows it as a known issue, and fails if more than an eighth of the seeds show it.
