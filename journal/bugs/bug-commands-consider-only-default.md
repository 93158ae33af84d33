# Four commands and a runbook considered only `default`

**Found by** three model testers.

| Script | Symptom | Fix | Test |
|---|---|---|---|
| `sync-eligible-wait-ignores-named-logs` | `--wait` ended while the node still led other logs. | It waits until no commit set has the node. | `logcommands.TestChangeOfNodesWaitsForAllLogs` |
| `resync-wait-ignores-named-logs` | `--wait` ended before the node had its other replicas. | A resync has the plan and the wait of an addition. | The same |
| `add-plan-omits-size-of-named-logs` | "Copy: 107 B" for 10 MB. | The plan adds the sizes and rates of the logs that it names, or says which it could not measure. | The same |
| `inspect-omits-log-without-directory` | Exit 0 although a log's directory was gone. | It lists the logs of the metadata too, except those being deleted. | `logcommands.TestInspectReadsEachLogOfAKilledNode` |
| `restore-runbook-never-ends-with-two-logs` | The runbook waited for a line that `status` prints only with one log. | It uses `check` and `verify` with `--log '*'`. | `operations.TestRunbooks`, now with two logs there |

**Cause.** Each was written for one log, and its test had no other.

**Cost.** The plan of an addition lists all logs, for at most 3 s.
