# The audit trail

**Problem.** Reading a whole log left no trace, and nothing named the certificate that had fenced a database. `history` has only changes of the configuration.

| Question | Chosen | Rejected |
|---|---|---|
| Where do entries go? | The process's own log, at every level. Operators already collect it, and it never blocks. | A log of the cluster: every read would then need a commit, and reads must work while writes do not. A file of its own needs rotation, and a rule for a full disk. |
| When is a read recorded? | Before its first record | At its end, with the count of records: a crash or a stream that lasts for months would leave nothing. |
| How is the rate bounded? | 100 entries in 10 s for each certificate and action, and then counts by log | One limit for the process, under which a flood hides another client's read. Dropping the excess, under which a client hides its own read of one log behind reads of another. |
| Where is a refusal recorded? | Where a request is answered | In `access.Caller.Check`, which also filters lists and metrics, and would record thousands of refusals for one `status`. |

The first run of the test showed a refusal on `default` for a permitted `trim` of another log: a node refuses `/v1/process` to such a client, which needs only the witnesses' answers. That path is not recorded.
The first version put the trail in `transport`, which the client imports; the test of the layers refused that.

**Not built.** `history` does not list fences and promotions. They are records in the log, since a fence must work without the witnesses, and `history` is the witnesses' record.
