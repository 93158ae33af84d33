# The fence exited with 3 although it was saved

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** The log became unavailable during the replay. Status 3 means that nothing was fenced, so nobody lifted the fence, and the primary's commits waited.

**Cause.** Each refusal of the log mapped to 3, also after the append.

**Fix.** A failure after the append has the status 1 or 4.

**Cost.** None.

**Test.** `TestPostgresFenceThatIsSavedNeverExitsWith3`
