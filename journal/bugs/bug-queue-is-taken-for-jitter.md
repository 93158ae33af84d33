# A queue on a nearly full interface is taken for jitter (open)

**Found by:** the simulator, in 2 of 238 seeds in which the primary's interface fell to 2.5 copies of the log, of which commits took 2.

**Symptom:** About 200 ms after the fall, the lower classes added 270 to 350 ms to the queue. In the other seeds they added at most 61 ms.

**Cause:** The first queue pauses the lower classes. If bursts of commits keep it from shrinking in two round trips, it counts as over 20 ms of jitter.
The capacity is then not cut, and the lower classes resume at five times the real one.

**Failed attempts:** Deciding the cut by the jitter from before the queue began lowers both seeds to under 40 ms. But it also cuts the capacity at the onset of real jitter, and
standbys then trail by over 2 s in `TestJitterHoldsNoStandbyBack`, as in item 4 of [queue-prediction](../queue-prediction.md).

**Test:** `TestPrimaryThatIsShortOfProcessorTimeDoesNotFloodAFullInterface` marks it, for the 300 ms before the shortage begins, and fails beyond 450 ms.
Such a seed skips the rest of the scenario. Seeds 15 and 16 do so since [a late signal](bug-commit-confirms-its-own-bytes.md#a-signal-that-reaches-the-scheduler-late) was fixed; before that, seed 146 showed the bug.
