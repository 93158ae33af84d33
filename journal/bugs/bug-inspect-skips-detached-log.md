# `inspect` skipped detached log

**Found by** a model tester of the operator's tools.

**Symptom.** It said "intact" of a directory whose detached range was damaged, and `--records` omitted that range.

**Cause.** The detached segments were split off and never scanned.

**Fix.** They are scanned first, and the report lists the ranges.

**Cost.** None.

**Test.** `TestInspectScansDetachedRanges`.
