# The fence trusted a shutdown checkpoint of a server that was known to run again

**Found by.** An independent model tester of the fence.

**Symptom.** A server with its settings in a file was restarted and checked. It was then cut off and reloaded, and committed without the log. The fence exited with 0.

**Cause.** An idle server writes no WAL for 15 s after a clean start, so the log still ended with the shutdown checkpoint. That overrode every stored check.

**Fix.** A check of a new postmaster stores the end of its WAL as `running_lsn`, and a shutdown checkpoint counts only if it ends later. Comparing the start time with the checkpoint's would fail, since that has whole seconds.

**Test.** `TestPostgresShutdownCheckpointIsNoProofAfterACheckOfTheRestartedServer`
