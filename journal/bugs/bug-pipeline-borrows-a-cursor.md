# A pipeline continued after a record of another stream

**Found by** an independent model tester.

**Symptom.** From reading. A pipeline's last record was lost, and another append of the same `Client` got that offset in the new log. The pipeline's next append passed, even after `StartAfter`.
A pipeline could also fail as `diverged` across an ordinary failover in a reused range, if the new term started directly after a checkpoint.

**Cause.** The producer kept one cursor for all of its streams, and a refused bare offset was final.

**Fix.** An ordered stream keeps its own cursor. A bare offset that was refused is sent once more if its predecessor's acknowledgement has supplied the term since.

**Test.** `producer.TestPipelineKeepsItsCursorWhenAnotherStreamReusesTheOffset`, `producer.TestPipelineRepeatsARefusedOffsetOnceWithItsCursor`.
