# The first append to a wholly trimmed log missed an override

**Symptom.** A receiver planned its start on a log without WAL, and paused. An override replaced the trimmed end, and another receiver refilled the log to the same offset. The first one's append passed, in the middle of the other's WAL.

**Cause.** The cursor of a first append came from the last record that was read, and there was none.

**Fix.** The primary's reply to the receiver's query has the cursor of its last saved record, whose term the log keeps after a trim. That reply precedes the read that finds the log empty, so an override in between fails the append too.
A field in `Bounds` would have served as well, but programs compare that type with `==`.

**Test.** `TestFirstAppendToATrimmedLogDetectsAReplacedEnd`
