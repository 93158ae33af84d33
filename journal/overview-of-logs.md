# Status, check and alerts for all logs

[control-plane-throughput](control-plane-throughput.md) has the figures for 3,000 logs, whose primaries no longer wake for a status.

## Problem

`status`, `check`, the dashboard and the metrics read only `default`. `check` printed OK while another log had no primary.
`check --log '*'` was right, but ran a status round for each log.

## Status and check

| Option | Why not |
|---|---|
| Grade the short summaries of `log list` | A second set of rules, which would miss whatever a later finding adds. |
| Screen the summaries, then run a round for each suspect | The screen is that second set of rules. A dead node makes every log a suspect. |
| Let each primary grade its logs | It cannot see its standbys' disks, and a log without a primary has no grader. |
| **Send every replica's full status in one reply** | Chosen. It costs bytes and JSON decoding. |

The client runs the round for `default`, and then asks each process that answered for all its logs. It turns those replies into the replies
of a single log's round, so `buildStatus` and `CheckStatus` are the only rules. Records come from the witnesses' leader and from the primaries;
without a leader that has all logs, from everyone. Every primary confirms its term, as it does for one log.

Findings merge by severity, code and message. The first version merged a dead node's findings only if they were warnings. A test with a
high write rate then made each critical, with its own held bytes and so its own line. They now merge for each severity.
Findings of the cluster do not count against a log: one dead witness would make all logs unhealthy, and hide the one that is.

Figures, on three cores of a host with a load average over 200, so the wall times are upper bounds:

| Case | Time |
|---|---|
| 301 logs with 4 replicas, 7 real processes on the same three cores: `check`, `status` | 1.3 s wall; 0.12 to 0.13 s of the client's CPU |
| The same: `log list` | 0.5 s wall; 0.07 s CPU |
| `BenchmarkCheckLogs`: 3,000 logs with 4 replicas, including the fake processes' encoding | 0.9 s |

The target of 500 ms for 3,000 logs is not shown. Each reply is decoded on a goroutine of its own, so more cores should help.
If they do not suffice, drop the short record from detailed replies, and ask only the leader among the witnesses.

One round made `check` critical during routine changes, so it now [asks again](bugs/bug-check-of-many-logs.md).

## Metrics

A `log` label on the released series would break rules such as `max by (job) (epochlog_term)`, and give 3,000 logs about 60 series on each
primary. So the released series stay those of `default`. For the others, each process evaluates the conditions of the alert rules itself, and exports one
series for each problem that is present. The bound is for each problem, so that a dead node cannot displace a detached database, and what exceeds it is
counted and has an alert. The witnesses' leader exports `no_primary`, since such a log has no series on a node.

The costs: the thresholds are in the binary, and a deposed primary's `not_writable` cannot be filtered by term.

## Concurrent changes

A change commits only in the epoch whose status its guards saw. Of n concurrent changes one won and the others collected again: n²/2 rounds,
until the request's timeout, which was reported as missing witnesses. Reusing the status is unsafe, because the evidence about last copies is valid
for one epoch. So a witness now queues the changes of each log, and each collects once. Clients try the leader first, so they meet in one queue.
The condition on the epoch stays for changes through other witnesses. Plans and overrides skip the queue.

20 removals on 50 fake nodes sent 11,130 status requests without the queue, and at most 1,060 with it. On 50 real nodes on three busy cores, 19 of 20
succeeded, and one still blamed the witnesses. The guess was that it had left the queue with almost none of its timeout, so a request now waits there
for at most half of it, and is then refused as `queued`, which the client repeats at the same witness. With only that, 17 succeeded on a busier host.
A status round that outlasted the request was also reported as missing witnesses. It now has its own error, and is repeated likewise. One run after that had all 20 succeed, in 13 s.

Two tests nested a change inside another's commit, on one client, and so deadlocked. They now use a second client, as a second witness would.
