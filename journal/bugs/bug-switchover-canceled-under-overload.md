# An overloaded cluster cancels a switchover (open)

- **Found by:** CI on 2 cores, and a model reviewer, who saw that the test repeated the command without a mark.
- **Symptom:** `switchover --to` fails with "was canceled" while the cluster saves less than the offered load. It succeeds once the load ends.
- **Cause:** the target does not catch up in time, so the primary cancels and keeps its term.
- **Why it is open:** an overloaded log now [pauses for the target](../overload.md), which cures this when its disk or network is the limit. A host that is short of processor time need not form a queue at the primary.
- **Test:** `fault.TestPrimaryStaysInRemoteSiteUntilASwitchover`, which allows that failure only if under 90% of the offered rate was saved.
