# The commit path

## Problem

At 40,000 records/s from 3,000 connections, `9caaa5da337e` had a p50 of 1.5 ms and a p99 of 5 to 6. A minimal replicated log with the same TLS, checksums and
three flushes, the *floor*, had 0.65 and 1.3 on the same cores. A commit woke five or six threads, each flush blocked one, and an idle virtual core takes 50 to 190 µs to wake.

## Decision

One thread, the committer, runs the replica, reads the links, and submits and reaps the writes of a [journal](journal-safety.md) through Linux AIO. It and the client pollers
busy-poll under load, each on a reserved core. Ownership by whoever queued an event, the goroutine for each flush and the zero-filling of segments are deleted.

## What each change gains

`polled-steady` of `benchmarks/compare.py`, 4 s each, with one change undone at a time, at `a5c2b87`. Every run is listed, in ms. The host had other tenants.

| Variant | p50 | p99 | Primary, cores |
|---|---|---|---|
| Everything, in two sittings | 1.01, 0.84, 1.28, 0.81, 0.91, 0.73 | 5.3, 2.0, 52, 3.9, 1.7, 1.4 | 3.8 |
| No reserved cores | 1.09, 0.99, 1.02 | 3.6, 2.2, 5.1 | 3.7 |
| No polling | 1.45, 1.31, 1.28 | 4.5, 6.8, 4.8 | 2.8 |
| A thread blocks in the journal's write | 1.38, 1.14, 1.38 | 5.4, 5.4, 2.8 | 4.1 |
| No journal | 1.46, 1.32, 1.35 | 6.9, 5.9, 6.2 | 4.0 |
| Stores of 4 MiB, not paced | 0.79, 0.86, 0.66 | 3.5, 3.9, 3.1 | 3.8 |
| **Stores of 1 MiB, not paced**, which is what remains | 0.93, 0.79, 0.80, 0.73, 0.92, 0.75 | 2.5, 2.2, 2.2, 1.8, 2.5, 2.1 | 3.8 |

The journal, polling and asynchronous writes each gain 0.3 to 0.5 ms of p50. The run of 52 ms is unexplained; it was not traced. With a change of standbys, the last row had a p99 of
3.1, 3.1 and 2.2, against 7.2, 3.9 and 2.4 for the first. The published figures are from the first row's code.

## Reserved cores

The first version had a p50 of 1.0 and a p99 of 3.7 to 5, although the primary's own p99 was 2.1. Logging every slow append beside every long poll, round, write and collection
showed stalls of about 3 ms, one time slice, in the polling threads of the primary and of the generator. The kernel starts a woken thread on its waker's core, and `sched_yield` then gives it a whole slice.

| Option | p99 |
|---|---|
| Nothing | 4.9, 3.4 |
| No reading back during the run | 6.7, 3.0 |
| More pollers, each less busy | 9.3, 2.9 |
| Start other goroutines from a timer, not from the committer | 4.7, 10.4 |
| **Each polling thread locked to a core that the process's other threads leave** | 1.83, 1.65 |
| The same without `LockOSThread`, following the goroutine | 1.73, 1.72 |

The last two include the generator's threads; the first table undoes only the nodes', which gains less. Locking won for being simpler.

**Wrong guess:** that the core on which a thread already runs is safe to keep. With all processes on the same cores, p99 rose to 13 and 108 ms against 4.2 and 3.5, on a noisy host.
Probably a standby woken on the primary's core stayed there. A core is now held only while other processes use under half a core of this one's.

## What failed

- **Pacing.** Spreading each store over half of its arrival time, in pieces of 128 KiB, took p99 from 8.2 and 6.0 to 5.0 and 3.7 before cores were reserved. Afterwards it lost to plain stores of 1 MiB, and was deleted. It is in `a5c2b87`.
- **Pausing at a loss of 5%** of the polling time. Threads woken on the poller's core triggered it: p99 5.1 against 1.7 without any pause, on three nodes. It is now 15%.
- **A size limit for the journal.** At 512 KiB, one slow flush left a disk with 5 ms syncs on the segments' path, whose two syncs collected over 512 KiB again. At 2 MiB, batched writers
  wrote everything twice and fell to 460,000 records/s, on a noisy host. Bulk is now told by size and rate.
- **Letting the journal run ahead by time alone.** With tiny segments a store had to create hundreds of files, which looked like a hung disk and caused 85 failovers in one test.
- **The spacing of batches** made no difference in a closed loop: 282,000 to 298,000 records/s without, 280,000 to 292,000 with.

## After pacing was deleted

`compare.py --rounds 3` on another idle 32-core guest, on which one run of the floor had a p50 of 0.88 ms and a p99 of 1.80. Medians, and the range of p99.

| Scenario | p50, now and `9caaa5da337e` | p99 now | p99 of `9caaa5da337e` | Primary, cores |
|---|---|---|---|---|
| `polled` | 0.99, 1.94 | 4.5 (3.8–5.4) | 8.0 (6.6–122) | 4.0, 3.9 |
| `birchmoor` | 1.25, 1.64 | 4.8 (4.7–5.3) | 4.6 (4.1–5.5) | 4.8, 4.2 |
| `separate-single` | 0.46, 0.75 | 0.76 | 1.77 | 1.4, 3.3 |

On shared cores, p99 has not improved beyond the noise.

## Small writes behind the log

p99 in ms, from single runs unless a range is given. Hosts differ from run to run, so only large differences count.

The floor showed what the segments' writes cost a commit: 2.6 to 3.1 with writes of 1 MiB, 1.55 to 2.06 with 256 KiB, 1.75 with 64 KiB, and 2.0 to 2.1 with a sync after each MiB.
Two flushes in flight gave it 1.65, so the product still has one.

| Change | Gain |
|---|---|
| Unsynced writes of 256 KiB, staggered by member, and a sync at 8 MiB; with it, reused frames and buffers | `polled` from 2.9–4.3 to 2.05–2.9; not timed apart |
| A sender continues a backlog for four frames | Closed loop: shipping from 3 to 2.1 ms, no clear gain in rate. Batched: 822,000 against 774,000/s |
| A flush is bulk from 1 MiB | `bursty` on a busy machine: 7.1, 9.4, 23 at 512 KiB; 4.7, 6.1, **5,263** at 1 MiB; 7.3, 9.0, 11 at 2 MiB |
| The generator counts samples every 10 ms | None that was clear. **Wrong guess:** that its count each second caused the client's stalls |
| The generator's sleeping schedulers reserve cores | `separate` on a busy machine: 1.6, 5.9, 35 against 4.0, 6.4, 18. A slow round of a client's poller had been preempted up to 58 times |
| Pollers double after one full round (dropped) | None: `bursty` 10.2 against 10.5, `separate` 3.5 against 3.0 |

The backlog of 5 s is not explained; other tests were using the machine. An attempt to repeat it found something else: under bursts, a local standby that had been paused
for 300 ms had not replaced its remote stand-in 13 s later.

## What holds back each target

| Target | Stage |
|---|---|
| p99 of 1.3 × the floor | At p99, the journal's write takes 0.6 ms, and the wait for the previous one 0.45 to 0.6. The floor changes no standby. A collection on the primary sets p99.9. |
| A client that sleeps | The kernel runs its poller and a sending thread on one core: 1.6 ms of a slow append was in the client. |
| One client | The floor took 0.40 ms in the one run beside it. |
| Flushes of 1 ms | Such a flush really takes 1.9 ms, and an append waits for two. |
| Bursts | The disk: 5 to 6 ms of a slow append, while nine logs get 280 MB/s each. |
| Two cores | The primary's cores are saturated, and appends wait in its pollers. Fewer pollers, shorter rounds and larger batches gained nothing. |
| Closed loop | Socket calls take half of the primary's time. |
| Batched | The flush: 7.8 ms on the primary, of which the checksum takes 1.6 and the doublewrite file 2.7. An unsafe build without both reached only 897,000/s. |
