# A trim did not end the refusal at max_bytes

- **Found by:** a model tester of the operator's reports.
- **Symptom:** after `segment_bytes` was lowered, a trim that left one record still gave "the window has 19.1 MiB".
- **Cause:** the window was measured from the start of the oldest segment, which exceeded the limit by itself.
- **Fix:** the trimmed part of a segment above half the limit is not counted. It is estimated from the number of records, since its position would need a read.
- **Cost:** with records of very unequal size, the limit is inexact until that segment is released.
- **Test:** `sim.TestTrimInsideASegmentOfAnEarlierSizeEndsMaxBytes`.
