# Status without a majority, and guards on changes

## Who assembles the status

An operator needs `status` most when the primary or the witnesses are gone.

1. **Ask the primary, or the witness leader.** One request, but no answer in exactly those cases. Not built.
2. **Ask every process at once, and aggregate at the caller.** Chosen. The same code serves `GET /v1/status`.

The newest configuration in any reply decides who is asked next, so one live address in a context file finds
the cluster, and a listed process that has left is not waited for. `check` warns once most listed
processes have left. Rewriting the file as a side effect of `status` was rejected, since it may be under
configuration management; `context refresh` does it on request.

A dead process refuses at once, but a frozen one costs the whole timeout of 1 s. An adaptive timeout, from the
replies so far, was rejected: after quick local replies it would report a distant site as down. Callers
that need less than a full status pass a predicate instead, and return as soon as it holds.

Wall time of the command, on loopback, with the 32-core machine's load average near 50 in the large case:

| Cluster | Command | Time |
|---|---|---|
| 14 processes | `status` | 37 to 62 ms |
| 72 processes | `status` | 181 to 250 ms |
| 72 processes, 8 dead and 17 frozen | `status` | 1.05 s |
| the same | `standby remove` of a frozen node | 0.42 s |

## A deposed primary

A primary that resumes from a freeze still says that it is writable, and the caller may reach nobody who knows
better. So its word is not enough: it must confirm its term after the request arrived, by the round that a linearizable
read uses. Otherwise the status is not writable and the saved offset is null, with a lower bound beside it.

The opposite case appeared in a trial. With the main site cut off from the others but not from the operator, the primary rightly
kept saving writes while the witness majority was ready for `failover --allow-data-loss`. The witnesses cannot see
that, so the client adds it to the plan as a caution. It does not refuse, since the operator may be abandoning that site.

## Guards

`topology.Apply` is pure, and cannot know who is reachable. The witness that accepts a request therefore does
a dry run, collects a status, checks it, and commits on condition that the epoch has not moved; otherwise it starts
again. Without that condition, two operators could each remove the standby that the other's check counted on.
Checking in the command line would have left HTTP callers unguarded.

The rule is not "the synchronous set can be met afterwards", which would refuse the removal of a dead standby
during the very outage that it helps with. A change is refused only if the set is unmet afterwards and the change made it worse.

A data node does not forward a change, because the history records the certificate of the connection.
The first plan was a 307 redirect, but `curl --fail` exits with 0 on a redirect that it does not follow. It answers 421.

## Refused or unknown

The client sends a change only to a witness that has just answered, since a request in a frozen witness's socket has an
unknown outcome. It retries under one request ID. Once an attempt was unanswered, no later refusal makes the result "refused".

## Confirmation

The server's plan lists what a change destroys or weakens, and the command asks only if that list is not empty. Without
a terminal it fails and names `--yes`; it never reads a script's stdin. `trim` is the exception: applications run it
routinely and its argument names what it destroys, so it asks only at a terminal.

## What the first output got wrong

It printed a warning and a command for each unreachable node, which buried the one critical line when a site failed;
outages are now one finding. It showed a standby on a slow link as "streaming" while its hold grew. It called a join
"not gaining" in its first second, before any rate had been measured. `failover --trust-disks=false` ran the override,
because the flag library counts a flag as given whatever its value.
