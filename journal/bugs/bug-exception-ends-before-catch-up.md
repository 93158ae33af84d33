# An exception ended before the log had its commits

**Found by.** A model tester of the clients and connectors.

**Symptom.** After asynchronous commits and a correction, `status` said that commits wait while the receiver was still 88 MiB behind. The fence exited with 0, and the promoted standby had 15 of 100 returned commits.

**Cause.** Each check replaced the stored result, whatever the log had saved.

**Fix.** The first check that finds an exception corrected then reads the server's insert position. The exception stays, in the report and in the log, until the log has saved that. The same applies to `unverified`.

**Cost.** A check waits up to 0.5 s for that WAL. If an idle server has not flushed its last record, the exception lasts until the background writer does, within about 15 s.

**Test.** `TestPostgresCorrectedExceptionLastsUntilTheLogHasItsCommits`
