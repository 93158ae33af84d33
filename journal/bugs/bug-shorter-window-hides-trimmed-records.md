# A shorter window of a member hides trimmed records without a refusal (open)

**Found by:** the simulator, in 1 of 4,000 seeds.

**Symptom:** A member's own window of 1 h covered records before the trim offset. `standby set` ended that window without `--allow-history-loss`, and reads of those records then failed with `released`.

**Cause:** `FindHistoryLoss` subtracts the log that the policy's window keeps by position, from the start of the segment that has the trim offset. That segment stays on disk,
but a node hides its records before the trim offset at once. The change is refused as expected if the window also covers an earlier segment.

**Extent:** Only records of one segment, which the application has trimmed. The former window makes them readable again until that segment is released.

**Why it is open:** No fix was tried, for lack of time. The guard would have to count the records before `TrimOffset` as lost unless the new window outlasts the trim.

**Test:** `sim.TestShorterWindowIsRefusedIfItHidesTrimmedRecords` is marked.
