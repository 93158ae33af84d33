# The journal's replay ended before an acknowledged record

**Found by** a model tester that checked a record of requests against the promises.

**Symptom.** One start could not read the journal. At the next start the old pages were readable again, and a record acknowledged in between was gone.

**Cause.** The generation came from the readable pages alone, so it was used twice, and the replay joined stale pages to new ones.

**Fix.** Each start stores a fence before it uses the journal. No generation is then more than one above the manifest's, and the next start skips that one.

**Cost.** Two more flushes at a start. The format is unchanged.

**Test.** `TestGenerationOfUnreadableJournalPagesIsNotReused`.
