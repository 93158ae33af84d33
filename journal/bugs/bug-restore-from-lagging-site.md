# A lagging site served no WAL, or a restore from it never ended

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** With 8 s of lag, `--site` failed after 3 s. With 1 s, the restore followed the live database without end.

**Cause.** Every read required the primary's newest offset, and every call took a new end.

**Fix.** A read requires only its own records, and `--timeout` measures the lack of progress. Probes beyond the site's end go to any node. A recovery that has caught up with its site keeps the log's end of that moment.

**Cost.** A few records of each call may come from another site.

**Test.** `TestRecoveryFromALaggingSiteGetsEveryCommitAndEnds`
