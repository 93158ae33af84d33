# An overloaded cluster cancels a switchover (open)

- **Found by:** CI on 2 cores, and a model reviewer, who saw that the test repeated the command without a mark.
- **Symptom:** `switchover --to` fails with "was canceled" while the cluster saves less than the offered load. It succeeds once the load ends.
- **Cause:** the target does not catch up in time, so the primary cancels and keeps its term.
- **Why it is open:** the primary would have to stop writes until the target has caught up, which makes the pause of a switchover unbounded. No fix was attempted.
- **Test:** `fault.TestPrimaryStaysInRemoteSiteUntilASwitchover`, which allows that failure only if under 90% of the offered rate was saved.
