# A shorter window of a member hid trimmed records without a refusal

- **Found by:** the simulator, in 1 of 4,000 seeds.
- **Symptom:** a member's own window of 1 h covered records before the trim offset. `standby set` ended that window without `--allow-history-loss`, and reads of those records then failed with `released`.
- **Cause:** the guard subtracted the log that the policy's window keeps by position, from the start of the segment that has the trim offset. That segment stays on disk,
  but a node hides its records before the trim offset. The end of an archive had the same fault, and an allowed loss of those records was not recorded.
- **Fix:** one function subtracts the policy's log, and leaves the trimmed records. Their positions are unknown, so an allowed loss lists their offsets alone.
- **Failed attempt:** one byte stood for them in the recorded loss. Its end had the trim offset, so the log after it seemed to hold no earlier record, and 1 of 2,000 seeds missed a later loss.
- **Wrong guess:** that a new window which outlasts the trim makes the change safe. One of 1 byte outlasts it, and hides the same records.
- **Tests:** `sim.TestShorterWindowIsRefusedIfItHidesTrimmedRecords`, `topology.TestTrimmedRecordsOfAKeptSegmentAreALoss`.
