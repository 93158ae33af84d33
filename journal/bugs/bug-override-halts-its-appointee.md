# The node that an override appointed exited if the old primary returned just then

- **Found by:** two seeds of the simulator, and then a model tester with real processes.
- **Symptom:** the appointee exited with "log is damaged", and the log stayed down.
- **Cause:** between its report and its appointment it followed the old primary, and truncated an unsaved tail. A check for logs that damage has shortened took that for damage.
- **Fix:** the follower remembers the end of a tail that a primary's log has shown to be unsaved, until it discards anything else. The appointee leads without that tail.
  No saved record is lost by that, and the override already counts those offsets as reused.
- **Rejected:** deferring the truncation, since a node cannot tell which report an override will use. Stepping down, since the log would stay down.
- **Cost:** none. The node still exits if the configuration has a trim or a release beyond the shorter log's end.
- **Test:** `sim.TestAppointeeLeadsAfterAReturningPrimaryHasTruncatedItsUnsavedTail`.
