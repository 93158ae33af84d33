# A canceled append spread the refusal of an oversized one

**Found by.** A model, from reading the code after a tester saw the message.

**Symptom.** After `max_record_bytes` was lowered, small appends failed with `another append of the same client failed`.

**Cause.** A shared request was split only if no later request was unanswered, and a cancellation leaves one so.

**Fix.** It is split whenever it cannot be stored itself. No later transmission can be stored without it, so those requests get new sequences, without their canceled calls.

**Cost.** None. If the shared request itself lost its answer, its appends still end as unknown together.

**Failed attempts.** Splitting that request too stored its records twice in the producer's model: the refusal is not logged, so a primary whose limit is raised again can still store the first transmission.
Resending the valid records under the same sequence is no better. The primary compares payloads only for an append without predecessors in flight, so it could confirm them with the original's offset.

**Test.** `TestCanceledAppendDoesNotSpreadARecordLimitRefusal`, `TestRefusedResendIsNotStoredBesideItsDelayedOriginal`, and the marked `TestResentRequestFailsOnlyItsOversizedAppend`
