# A conditional append passed after an override had replaced the records

**Found by** a test of applications on real processes.

**Symptom.** After `failover --allow-data-loss`, a writer with state from the lost records passed `--expected-offset` once the new log had the same length. The Python example resumed at an offset, and skipped the replaced records.

**Cause.** An offset does not identify a record.

**Fix.** [Conditions are cursors](../conditional-append-cursors.md). The example stores a cursor, and refuses to resume at an offset, so a reproduction that passes one must pass `@CURSOR_FILE` instead.

**Test.** `fault.TestConditionsAndTheExampleFollowerDetectReusedOffsets`, `sim.TestConditionOfAWriterThatSawLostRecordsFails`, `topology.TestReusedRangeStartsWhereTheAppointeeMayDiverge`.
