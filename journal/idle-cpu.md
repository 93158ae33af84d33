# CPU time of an idle cluster

## Problem

A cluster without clients should cost almost nothing. Each witness took 3 to 4% of a core, each standby 3% and the
primary 8%.

CPU profiles of 10 s were flat. The state machines hardly appeared; the time went to socket writes, `epoll_wait`,
futexes and the Go scheduler. Dividing CPU time by the number of times that threads were scheduled gave 40 to 60 µs
for each, in every process. So the cost is the number of wake-ups, not the work done in them.

## Options

Nine data nodes and five witnesses, with direct local links. The four builds ran at the same time, on a 32-core virtual
machine at load average 120, so only the comparison means much. Each cell is the range of three 5 s samples of
`/proc/PID/task/*/schedstat`, in percent of a core, averaged over the processes of a role. Each row includes those above.

| Build | Primary | Standby | Witness | Wake-ups a second (primary, standby, witness) |
|---|---|---|---|---|
| Before | 6.7–6.9 | 2.3–2.4 | 2.3–2.5 | 1,220, 630, 410 |
| An idle node ticks every 60 ms, not 10 | 5.3–5.6 | 1.3 | 2.3 | 900, 310, 410 |
| Keepalives are aligned with the wall clock | 5.5–6.0 | 1.1–1.2 | 1.9–2.0 | 910, 270, 320 |
| A witness has `GOMAXPROCS` 1 (rejected) | 5.9–6.1 | 1.1–1.2 | 1.5 | 930, 270, 180 |

**Skipped ticks.** `Node.IsIdle` is checked after each event while ticks are being skipped, so the first append
restores them. They resume in their old phase: restarting the period would have made a record after a pause wait a whole
tick, instead of half of one on average. The simulator skips ticks in the same way, and a scenario checks that delay.
A standby's keepalive went from 250 to 200 ms, so that with a slower tick it stays within the relay timeout.

**Aligned keepalives.** A witness has 13 control links, whose timers all had different phases. The interval and the
timeouts are unchanged. The primary, which has only five, gained nothing.

**One processor for a witness** saves another half percent. It was rejected without a measurement of failover: a
witness queues its messages and then flushes, and with one processor the senders would wait until the runtime takes it
back from that system call.

## What remains

The primary answers 100 probes a second and sends about 130 heartbeats, each of which is acknowledged. A witness sends
20 probes and takes part in the Raft heartbeats. Those intervals set how soon a frozen primary or witness is detected,
and the staleness that an idle standby reports, so they stay. The goal of near zero is not met on this machine.
