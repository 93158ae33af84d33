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

## Second round

The same method, at a low load, with the builds of each table running at the same time. Each row includes those above; cells are percent of a
core for all 14 processes, as the range of three 3 s samples.

| Build | First series | Second series |
|---|---|---|
| Before | 24.3–27.4 | 22.3–24.5 |
| Keepalives only behind messages, mostly in the same write; every 15 s otherwise | 22.7–25.2 | |
| Log maintenance waits up to a second for the log to change | 19.7–22.4 | |
| Probes every 100 ms while nothing is saved (rejected) | 17.9–18.9 | 16.3–17.5 |
| Heartbeats to async standbys every 120 ms (rejected; not in later rows) | 15.9–17.7 | |
| An attached standby polls one witness a second, in turn, not all five | | 14.4–15.6 |
| A standby whose log does not grow ticks every 200 ms | | 12.4–14.0 |
| A witness has `GOMAXPROCS` 1 (rejected, as above) | | 11.5–12.6 |

Slower probes add 50 ms to the recovery of a primary that freezes just before a burst, which is half of that target's margin. They also changed the
outcomes of the witnesses' scripted scenarios. Slower heartbeats raise the staleness that an idle standby reports by 60 ms, so a reader with a tight
`max_lag` would begin to fail, for one percent.

Without the rejected rows, and side by side with `9b176d4`: 29.6 to 31.9% before and 19.6 to 22.8% after. The primary takes 6%, a witness 1.9% and a standby
0.55%. That is a third less, and still not near zero. Each event costs about four schedulings of a thread, so the next step would be to write a probe and its
reply on the goroutine that produces them. It was not tried.
