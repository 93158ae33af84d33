# Commands and HTTP paths for many logs

## Problem

Every command, route and message was written for one log. With thousands, the dangerous failure is to act on the wrong one:
through a suggested command, an environment variable, or a name that was deleted and used again.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How do status, plans and `verify` reach another log? | `admin.Client.ForLog` returns a client that rewrites its paths. The logic is unchanged. | A log parameter on each method: every caller could forget it. |
| When is a name resolved? | Once, before the first status round, by a linearizable read of any witness. Every later request has the ID. | Taking the highest epoch among the replies, as for `default`: a node that is behind has the deleted log of that name, with higher epochs than the new one. |
| Without a witness majority? | Ask every process. If they disagree on the ID, fail. | Preferring the witnesses' copies: one of those can be as old as a node's. |
| Who says that a log is deleted? | A linearizable read, which a leader that lacks the log triggers. | The leader's reply alone: it may not have applied the creation yet. |
| How do hints get `--log`? | `hint.AddLogFlag` rewrites text where it leaves for a user: a status, a plan, an HTTP error, a command's error. One table says which commands concern a log, and the flags come from it too. | Passing the name to about 80 messages in five packages, where the next new message would forget it. History and records are users' text, and are never rewritten. |
| `--log default` with `EPOCHLOG_LOG` set | Hints then say `--log default`. | Omitting it, which would send the operator to the variable's log. |
| `--log ''` | A usage error. | Meaning `default`: a script with an unset variable would trim the wrong log. |
| A node without a replica | It looks the log up, and answers 421 with the primary and the replicas. | A proxy: the primary would see the node's certificate. A redirect: `curl --fail` takes it for a success. |
| Where does HTTP carry the ID? | In producers and cursors, so a safe retry needs nothing new, and otherwise in `?log_id=`. The header `Epochlog-Cluster` is the whole end of a cursor, so readers build cursors alike for every log. | A request header: unknown ones are ignored, so a mistyped one would pin nothing. |
| `writable` in the list | What the primary of the newest known term reports. | Confirming each term, which is a round trip for each log. `status --log` does that. |
| Many creations | 500 names a request. All are planned before one is committed. | A result for each name: one typing error would leave half of an estate. |
| A change with a pattern | Plan all, ask once, then commit and wait for eight logs at a time. | One Raft entry: the guards need each log's status. |
| The pace of `verify` | It slows while any log on the node grows, since they share the disk. | The verified log alone: an idle one would be read at full speed beside a busy one. |

## What failed

- A node first described its replicas one after another, and each status waits for a round of the committer. With 1,000 idle logs on four nodes that shared three cores,
  no node answered within 3 s, and `log create` never saw its logs writable. With 256 queries in each round, `log list` took 0.6 to 1.0 s there.
  The response's header now goes first, so a frozen process still costs only the reply timeout.
- A replica that its node could not open looked like an unreachable node, for which `status` suggested `standby remove`: a removal from every log. It is a finding of its own now.
- `standby add --wait` first waited only for logs whose next step was to add that node. It returned early while the witnesses' leader had not reached the node yet. It now waits for every log whose placement lacks the node.
- `inspect` on a log's own directory would have missed the records that only the journal, beside it, has.

## Limits

- `check`, `policy` and `switchover` with a pattern cost a status round for each log.
- A misdirected HTTP request costs a linearizable read on each witness. Nothing caches its result.
