# The receiver needed the log's oldest record

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** Under a primary that still copied its history and reached no holder, every `COMMIT` hung after a reconnection.

**Cause.** Each session began with a read of the first record.

**Fix.** The receiver and the fence ask the primary what it stores itself, and start there. They read earlier records only if those are too few.

**Cost.** One more query of the primary for each session.

**Test.** `TestReceiverFindsTheLogsEndWithoutItsOldestRecord`
