# The write path: from the first version to pollers

> **Replaced.** [event-loops](event-loops.md) replaced this design of the threads. [commit-path](commit-path.md) has the current one.

## Roofline

All figures are from 32-vCPU KVM guests with one virtio disk, TLS on, with every process and the
load generator on that one machine. On them:

| Cost | Measured |
|---|---|
| Slowest of three simultaneous 16 KiB flushes, recycled blocks | p50 0.36–0.38 ms, p99 0.56–0.61 ms |
| The same beside six writers of 40 MB/s, as the asynchronous standbys are | p50 0.49–0.53 ms, p99 2.1–2.5 ms |
| A small loopback `write`, which runs the receiver's TCP stack and wakes it | 12–16 µs |
| Reading, decrypting and sequencing one 1 KiB request | 13–24 µs, mostly in the kernel |
| Starting a goroutine on another thread, under load | 60–90 µs at the median, 0.55–0.65 ms at p99 |

So one client needs about 0.6 ms (a flush and two round trips). At 40,000 requests a second the
kernel alone needs about one core. Checksums and AES-GCM are under 10% of the profile, and never
mattered. The second row says that on one shared disk the p99 cannot come near twice the idle
floor, whatever the primary does.

The hosts are shared. Runs in which the guest's CPUs waited for the host were 2 to 1,000 times
slower; they are left out of the comparisons below unless marked. Each row of a table is one run,
and variants in one table ran back to back on one guest, so differences under about 10% are noise.
[event-loops](event-loops.md) continues this entry, and [performance](../docs/reference/performance.md) has the repeated comparison with `baseline`.

## Small changes first

Each row adds to the one above. "Load" is 14 processes at 40,000 records/s from 3,000 connections;
"closed" is 3,000 connections with one record in flight on each, on three nodes.

| Change | One client p50, ms | Load p50 / p99, ms | Primary, cores | Closed, records/s |
|---|---|---|---|---|
| First version | 0.96 | 3.79 / 8.94 | 5.5 | 137,000 |
| Asynchronous standbys flush at 128 KiB, not 1 MiB (fd082a6) | 0.93 | 2.85 / 5.87 | 5.5 | |
| One system call for a frame, not for each TLS record (aa78ca3) | 0.86 | 2.69 / 5.58 | 5.3 | 139,000 |
| Replies from a few workers (47ececb) | 0.86 | 2.88 / 5.94 | 5.5 | 149,000 |
| The flusher sends small batches and acknowledgements itself (c17e633) | 0.80 | 2.57 / 5.40 | 5.2 | |
| Socket calls bypass the scheduler (40ec871) | 0.76 | 2.48 / 4.95 | 5.2 | 157,000 |

I expected the reply workers to cut CPU time. They did nothing at this rate, because the cost was
elsewhere: 53% of the profile was `findRunnable`, futexes and the scheduler's lock. Each arriving
request made the runtime wake an idle thread. `GOMAXPROCS=4` confirmed it (2.4 cores, 1.79 / 3.37 ms),
but a fixed small number would also cap the throughput and the handshakes.

## A goroutine for each connection against pollers

The goroutine design is every commit before 72890c0. The pollers read many connections on a few
threads with edge-triggered epoll. A connection has to leave Go's own poller, or that still wakes a
thread for each packet; the only way is to duplicate its descriptor and close the original.
crypto/tls can resume a read after a temporary error but not a write, so ciphertext is collected
below it and sent without blocking.

| Change | One client p50 | Load p50 / p99 | Primary | Closed |
|---|---|---|---|---|
| Goroutines | 0.81 | 2.13 / 4.38 | 4.85 | 157,000 (the guest above) |
| Four pollers (72890c0) | 0.79 | 1.89 / 4.51 | 2.65 | 112,000 (some host contention) |
| Seal at once when nothing is in flight (e9f9f3b) | 0.65 | 2.06 / 4.15 | 2.61 | |
| Spin for the mutex, deliver results outside it (b08acef, 99312af; another guest) | 0.70 | 2.24 / 6.10 | 2.85 | 285,000–295,000 |
| Six or eight pollers | | | | 319,000 |

The pollers halved CPU time and at first *lowered* the throughput. The mutex profile showed four
pollers blocked for 15 s in 4 s. A parked waiter is made runnable on the processor of the goroutine
that unlocks; a poller never yields its processor, so the waiter sat there until another thread
woke and stole it. Spinning for up to 200 µs took a run on a busy machine from 76,000 to 198,000
records/s by itself. It costs about 0.2 cores at 40,000/s. Moving result delivery out of the lock
then cut the remaining mutex wait from 8.4 s to 2.1 s; its own effect on throughput was not isolated.

## What did not help

| Tried | Result |
|---|---|
| Lockstep: seal only when the previous batch is saved (44e209b) | A synchronous standby uses 0.38 cores instead of 0.50. Latency was equal once (2.02 / 3.94 against 2.06 / 4.15) and worse once (3.15 / 7.05 against 2.17 / 6.00), and a remote stand-in would cost half a round trip more. Rejected. |
| Sealing every 6 KiB, without waiting for the local flush | Both runs hit a contended host. Unknown. |
| Pollers sleep 30 µs between rounds, to batch | More CPU time (2.83 against 2.61 cores), the same latency. |
| One poller | 0.35 cores less at 40,000/s, but two pollers already capped the closed loop. |
| 40 sessions for each reply worker instead of 12 | Within the noise. |
| Background writes of 64 KiB instead of 256 KiB | Within the noise, and 0.05 cores more on each standby. |
| Flushing asynchronous standbys at 128 KiB | The first table's largest gain, until the log began to split large background flushes itself. After that 128 KiB, 1 MiB and 8 MiB could not be told apart, so it is 1 MiB again (b82f014). |

Spreading the asynchronous standbys' turns over the interval (b605453) gave p99s of 7.1, 7.0 and
15.1 ms against 6.0, 97 and 25 ms without, on a contended host, and costs about 0.1 cores. That is
no proof. It stays because on a real link six simultaneous 400 KB sends queue ahead of the next
synchronous batch.

## Where the time still goes

Timed inside the processes at 40,000 records/s with 14 processes, p50 / p99 in µs:

| Stage | Time |
|---|---|
| Sealing and sending to both standbys | 150 / 709 |
| The primary's flush | 356 / 1,081 |
| A standby's flush | 388 / 1,057 |
| From a send to its acknowledgement | 605 / 1,491 |
| From reading a request until it is saved | 1,454 / 3,023 |
| From saved until the last reply is written | 287 / 905 |
| What the client sees | 1,980 / 5,610 |

A request waits for the flush in progress on the primary, then for the one in progress on the
slower standby, then for its own. And every stage, even one that only writes 93 bytes, has a p99 of
0.3 to 0.7 ms. The likely cause is that a loopback write wakes its reader on the writer's own CPU;
that was not confirmed. With only three nodes the client sees 1.49 / 3.06 ms.

Of the primary's 2.9 cores, 27% writes replies and 34% is the pollers, nearly all in system calls.
On loopback that includes the clients' receive path. What is left to try is io_uring, to write a
batch of replies with one call.

## Failover: the deduplication table

A switchover blocked writes for 25 to 50 ms on the new primary, and its links attached no sooner
than 21 ms after the appointment, although a local handshake takes 3. It was replaying the last
segment under the mutex. The likely successor now keeps the table current (0a75aa5). The median of
the longest wait in a switchover went from 125 to 109 ms (four trials each, on different guests).
