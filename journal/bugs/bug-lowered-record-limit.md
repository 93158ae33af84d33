# A lowered record limit refused valid appends

**Found by** a model tester of the clients.

**Symptom.** After `max_record_bytes` was lowered, small appends of a connected client failed with `ErrTooLarge`.

**Cause.** The client learns the limit when it connects, so an oversized append shared a request, and its refusal, with others.

**Fix.** On `too_large` the producer lowers its limit, and resends the request's calls one by one under new sequences. If an earlier transmission may still be stored it cannot renumber them; the valid calls then fail without `ErrTooLarge`. The primary also answers the retry of a stored append with its offset, whatever the limit is now.

**Cost.** One more round trip for those calls.

**Test.** `producer.TestLoweredRecordLimitFailsOnlyTheOversizedAppends`, `producer.TestOutcomesMatchTheLogAfterTheRecordLimitIsLowered`, `httpapi.TestRetryGetsItsOffsetAfterTheRecordLimitIsLowered`
