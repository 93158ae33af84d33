# A reopened log took damage in its last flush for a torn tail

**Found by.** A model tester's reading, then a unit test.

**Symptom.** A replica was closed and opened again in one process, with a flipped bit in its last flush. Recovery cut 208 durable records off, although the journal had the mark that proves them durable.

**Cause.** Closing a log keeps only the entries that its segments lack. With none, it kept no mark.

**Fix.** It keeps an entry without data, if the mark is beyond the manifest's saved point.

**Cost.** One page is copied beside the ring for such a log.

**Test.** `TestReopeningFindsDamageInTheLastStoredBatch`.
