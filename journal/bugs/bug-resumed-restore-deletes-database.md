# A repeated restore deleted a running database

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A restore had failed, and its directory was recovered by other means and put into service. The same command then emptied that directory, and said that nothing was restored.

**Cause.** The resume file alone counted as proof of an incomplete recovery, and an absent `recovery.signal` as the result of its own replay.

**Fix.** A restore continues only with `recovery.signal` and without `postmaster.pid`. A later backup's copy of the resume file is omitted.

**Cost.** None.

**Test.** `TestPostgresRestoreLeavesADatabaseThatWasRecoveredByOtherMeans`
