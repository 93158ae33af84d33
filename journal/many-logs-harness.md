# Checking many logs on real processes

**Problem.** `faults run` and `bench` knew one log. Logs now come, go and move, and a name can change its meaning.

## The fault harness

| Question | Decision | Rejected |
|---|---|---|
| One checker or many? | One for each log ID, with its own run ID in every record. A record in another log, or in a new one of the same name, then has the wrong run ID. They share only the timeline of faults. | One checker keyed by log: every rule would have changed, and all logs would share its mutex. |
| How much load? | `default` keeps its load, so that old seeds mean what they did. The others share as much again, and their probes slow down with their number. | The full load for each: the cost would grow with the count of logs. |
| What happens to a deleted log's clients? | They go on until the episode ends, beside the new log's. | Stopping them first, which hides both bugs of deletion. |
| How is a log's history replayed? | Under the version of the cluster's record that the replay of `default` gives for the time of each change. A deleted log's is read just before. | Trusting the samples, which miss most epochs. |
| What may a move cost? | A switchover, and so a referral of an HTTP client, but no failover and no long wait. Other logs may have neither. | |

The first version waited for each deletion as `--wait` does, and left it to chance that a commit set would be cut off with no other fault. So it missed
[the appends of a deleted log](bugs/bug-deleted-log-acknowledges.md), which a directed test showed. It now takes the deletion's own return, and has an episode for that partition.

## The load generator

Writers are dealt to the active logs in turn, and a writer's share is its log's times its own within that log. Each record names its writer, so the verifier of a log counts one
from another log's writer as a mismatch. Every active log is followed during the run, since a short history window does not outlast it. That is one more reader for each active log.
