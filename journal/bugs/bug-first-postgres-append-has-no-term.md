# The first append of a PostgreSQL writer had no term

**Symptom.** A receiver or fence read the end of the log and paused. An override replaced that record, and another receiver refilled the log to the same offset. The paused writer's append passed.

**Cause.** Its condition was a bare offset, and PostgreSQL writers are exempt from the rule for those, so that they resume without `trust-offsets`.

**Fix.** A view keeps the cursor of its last record, from the read that also supplies its last chunk, fence and state. `ReceiverLog.NewPipeline` requires that cursor, so the stream and the stored state
use it, remote or embedded, and so does `fence --lift`. The embedded reader had dropped the term. After `diverged`, a receiver reads the end again, and a fence fails.

**What is left.** A view of a log whose WAL was all trimmed has no cursor, and its receiver still needs the exemption. Closing that needs the last term in the primary's reply with the bounds.

**Test.** `fault.TestFirstAppendOfAPostgresWriterDetectsAReplacedEnd`, `receiver.TestFirstEmbeddedAppendRequiresTheTermOfTheLastRecord`. `archive.TestRestoredClusterNeedsNothingOfTheLostOne` appends after a record that only the archive stores.
