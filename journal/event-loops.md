# Event loops: no thread hand-off between the socket and the disk

> **Replaced.** [host-and-replica](host-and-replica.md) replaced these loops. [commit-path](commit-path.md) has the current design.

This continues [write-path](write-path.md), from `9b176d4`, which read clients on six epoll threads
and had a goroutine for each direction of each link.

## Problem

One client waited 0.70 ms for three flushes that take 0.23. At 40,000 records/s the primary took 3.2
cores and a synchronous standby 0.47. A `perf` trace of context switches and system calls, for one
append, showed why:

- Waking a thread on an idle CPU took 50 to 110 µs, and the waker's `futex` call another 30 to 50.
- On a standby, 85 to 170 µs passed between the `read` of a batch and its `pwrite`. The reader woke
  the flusher, which woke a spare thread and the runtime's monitor thread.
- That monitor thread then woke every 75 µs for as long as the flush lasted.
- The primary woke the thread that serves readers before it wrote the reply.

## Method

32-vCPU KVM guests, everything on one machine, TLS on, records read back. A small flush took 0.27 to
0.40 ms inside the nodes. "Load" is 14 processes at 40,000 records/s from 3,000 connections, and
"closed" is 3,000 connections with one record in flight on each, on three nodes. Each figure is one
run, and the rows of a table ran back to back on one guest. Differences under 10%, or under 25% of a
p99, are noise. The repeated comparison is in [performance](../docs/reference/performance.md).

## One loop for the clients and one for the links (3d129c6)

A loop takes what epoll has, reads it, and then flushes on the same thread. A round that is much work
is split among goroutines. My plan was that the primary would always flush in its loop: requests that
arrive during a flush cannot be flushed any sooner, so why wake a thread for them?

| Variant | One client, p50 ms | Load p50 / p99, ms | Primary, cores | Standby, cores |
|---|---|---|---|---|
| `9b176d4` | 0.71, 0.75 | 2.44 / 11.4 | 3.16 | 0.47 |
| Both loops flush up to 128 KiB | 0.64, 0.67 | 3.20 / 7.2 | 2.21 | 0.31 |
| Neither loop flushes | | 2.16 / 5.6 | 2.42 | 0.46 |

That guess was wrong. Reading 40,000 requests takes about half of each second, so doing it between
flushes doubled the cycle. The client loop now flushes only up to 4 KiB, which is a few writers. The
link loop keeps 128 KiB, because a standby reads a whole batch with one call.

| Variant | One client | Load p50 / p99 | Primary | Standby |
|---|---|---|---|---|
| `9b176d4` | 0.70 | 2.17 / 7.9 | 3.13 | 0.48 |
| Those limits, a submission queue, readers woken after the reply | 0.61 | 2.08 / 5.1 | 2.41 | 0.37 |
| and 8 sessions for each reply goroutine, not 16 (kept) | | 1.90 / 4.2 | 2.41 | 0.37 |
| or lockstep: seal only when the previous batch is saved | | 2.29 / 6.3 | 2.25 | 0.28 |

Lockstep (first built as 44e209b) would meet the standby's CPU target. It was rejected again, because
latency matters more. Four sessions for each goroutine could not be told from eight.

A loop that is inside a flush reads nothing. So that a hung disk does not silence the node, the tick
polls for a loop that has been in one flush since the previous tick.

## Busy-polling

What remained for one client was four wake-ups. Polling for a while before blocking removes three:

| Longest busy-poll | One client, p50 ms (two guests) | Primary, cores | Standby, cores |
|---|---|---|---|
| None | 0.64, 0.67 | 0.64 | 0.28 |
| 100 µs | 0.64, 0.60 | 0.70 | 0.27 |
| 400 µs | 0.56, 0.49 | 1.2 | 0.44 |
| 800 µs | 0.51, 0.49 | 1.6 | 0.45 |

At 40,000 records/s it gained nothing and cost 0.3 cores. On a contended host, where an append took
2.4 to 2.7 ms, it made that 3.6 in two runs out of two. So a loop polls for at most 600 µs, and only if
the mean flush is under 6 KiB, its previous wait was shorter than that limit, and the machine has
eight cores. The final build gave 0.42 ms twice, against 0.68. The price is one more core on the primary
while a lone writer is busy.

## An idle loop

A goroutine that blocks in `epoll_wait` keeps its processor until the monitor thread takes it away,
and that thread then stays in its fast cycle for milliseconds. With a heartbeat every 50 ms, the idle
cluster went from 0.22 to 0.50 cores. A loop whose mean wait is over 2 ms now waits in the runtime's
poller, through a second epoll instance, and idle time was 0.22 again.

That caused a fault, which pgbench found: 1.5 to 3% of one client's commits took 10 ms longer. The
runtime's polling thread ran the woken loop, the loop then blocked that thread, and nobody polled for
the other loop. I had seen this possibility and took it for a rare transition, but with an append
every 2 to 3 ms a loop changes its way of waiting all the time. 047edca wakes a replacement thread.

## The submission queue (7175c9a)

In the closed loop the first version was slower than six fixed threads: 236,000 against 274,000
records/s. More goroutines competed for the mutex. Each row is one run:

| Variant | Closed, records/s | Six fixed threads, same machine |
|---|---|---|
| Sessions push to one queue, and every reading goroutine submits it | 275,000 | 296,000 |
| Only one goroutine submits at a time (24 cores) | 218,000 | 257,000 |
| and at most 32 small appends for each acquisition (24 cores) | 233,000, 240,000 | 241,000, 228,000 |
| The same on 32 cores | 292,000, 291,000 | 277,000, 293,000 |

The second row removed the waiting and gained nothing: sealed batches were not shipped while a long
queue was submitted. So the closed loop is only back where it was. Its profile is flat. Each request
costs about 35 µs in the primary and as much in the load generator, 44% of the primary's in system
calls, and no serial stage is more than 35% busy. Ten times the best peer would take about 30 of the
machine's 32 CPUs at that cost.

## Shipping before the local flush ends (7644bfa)

A request waited for the primary's flush in progress and then for a standby's. Sealing at the end of a
round, once the batch has some size, lets those waits overlap. Two runs each, in opposite orders:

| Seal at | Load p50 / p99, ms | Primary, cores |
|---|---|---|
| The end of the local flush | 2.13 / 5.8, 2.06 / 5.1 | 2.63, 2.55 |
| 10 KiB (kept) | 2.04 / 5.1, 1.81 / 4.5 | 2.63, 2.49 |
| 4 KiB | 2.00 / 4.5, 1.85 / 5.6 | 2.77, 2.66 |

Asynchronous standbys that flush at 256 KiB, or write in pieces of 64 KiB, were no better than now.

## Where the time still goes

At 40,000 records/s, p50 / p99 in ms:

| | Nine nodes on the disk | Three nodes |
|---|---|---|
| One node's flush | 0.35 / 1.0 | 0.28 / 0.66 |
| From reading a request until it is saved | 1.2 to 1.3 / 2.9 to 3.2 | 0.98 / 2.1 |
| What the client sees | 1.8 to 2.0 / 4.4 to 5.1 | 1.5 / 3.3 |

One flush's p99 under this load is already the whole target, twice the idle floor, and an append
needs the slowest of three after waiting for the one in progress. The load generator takes 5.5 cores,
mostly in Go's scheduler; with `GOMAXPROCS=4` it takes 2.5 and reports 0.1 to 0.2 ms less. The published
figures do not use that.

Of the primary's 2.5 cores, 29% writes replies, 17% reads and sequences requests, 12% feeds the
asynchronous standbys, 15% is the flusher with its sends, and 4% serves the benchmark's own reader. A
loopback `write` includes the client's receive path. io_uring could batch the replies, but container
runtimes block it by default and it would need a second implementation beside it. It was not built.

## Bulk: the link is the limit (a23aae7)

With huge pages the floor's bandwidth rose from 2,390 to 5,100 MB/s, so batched writers, at 594,000 records/s, were no longer near the disk. A profile
of [seeding](seeding.md) had shown a link's sender about 90% busy in copying, AES and `write`. I split it in two (1dcb95d): one goroutine wrote a frame while the other encrypted the next.

| Variant, 1 KiB in batches of 128 | Records/s | Seeding, MB/s |
|---|---|---|
| Before | 584,000, 616,000 | 703 |
| Two goroutines for each sender | 632,000, 633,000 | 666 |

So the receiver was the limit. After each 256 KiB it armed its socket again and waited for the loop to start a new goroutine, which is two wake-ups
for 0.3 ms of work. Now a connection with input left keeps its goroutine. One run each, the first column without a reader:

| Variant | Batches of 128 | 512 single appends in flight on 16 connections | 100 B, million/s |
|---|---|---|---|
| Before | 551,000 | 519,000 | 4.9 |
| The receiver continues (kept) | 691,000 | 562,000 | 5.8 |
| and two goroutines for each sender (removed by 912dc14) | 648,000 | 582,000 | 5.5 |

Three more alternating rounds hit a contended host and ranged from 194,000 to 626,000. The full benchmark went from 594,000 (572,000–601,000) at a657609
to 728,000 (696,000–735,000). The earlier run also had one client at 0.48 ms against a target of 0.47, and standby changes at 1.27 times the steady p99:
both are near their limits. Sender and receiver are now both near one core, so more needs several connections for each standby.
