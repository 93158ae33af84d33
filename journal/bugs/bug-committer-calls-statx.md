# The committer could block in `statx`

**Found by** a model reviewer, from the code.

**Symptom.** None was seen. On a network file system, a slow `statx` would stop the thread that answers the witnesses' probes.

**Cause.** `JournalWrite.Finish` checked that the files were still at their paths.

**Fix.** The check runs with the write's submission, from which the poller goes on if it blocks, or on the worker that does the write.

**Cost.** None.

**Test.** `TestSubmittedJournalWriteChecksItsFilesBeforeFinish`.
