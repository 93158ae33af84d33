# Stale markers in the archive recorded a loss that did not happen

**Found by** a model tester of history and the archive.

**Symptom.** With keys that may not delete objects, a new uploader made the primary record the loss of log that had been repaired and was readable.

**Cause.** The markers of the repaired objects stayed. An uploader checks eight in a pass, and reported the rest as damaged.

**Fix.** The uploader reports them as unchecked, and retention takes that log for pending: no copy, and not lost.

**Cost.** None.

**Test.** `archive.TestStaleMarkersAreNotReportedAsDamage`, `archiver.TestUncheckedLogIsPending`.
