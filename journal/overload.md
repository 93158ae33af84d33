# Overload is bounded in time

## Problem

The host bounded unanswered appends by bytes, 48 MiB, and sequenced them all. With disks of 3 MB/s and three times that load, a one-record append of another client ended as
unknown after 10 s and was stored later. Nothing was refused, `status` said that writes were accepted, and a standby outside the commit set could never catch up.

## Options

| Option | Result |
|---|---|
| A smaller byte budget | No size fits both 400 MB/s and 3 MB/s. |
| Stop sequencing while the oldest unsaved append is old | A burst is sequenced whole before any of it is old. |
| One window for the host | A log with a frozen or remote standby would set the rate of all others, and a standby's disk is shared by several primaries in any case. |
| Refuse at arrival, by an estimated wait | Clients resend their whole window after 5 to 200 ms. Holding an append for its second is their backoff. |
| A window for each log, and a fair queue in front of it | Chosen. It is in the state machine, so the simulator runs it, and it replaced the queue of `max_write_rate`. |

## The window

The limit is the measured rate times a target latency of 250 ms, which stays below `sync_timeout`. Each wrong guess below was found in the simulator, at 1 MB/s.

- **A fixed target collapses when flushes are slow.** With 200 ms flushes a commit takes 400 ms whatever its size, and the window fell to its floor. So 450 ms shrinks nothing,
  and the target is at least twice the fixed part of a commit.
- **The latency of a lone request is not that fixed part.** 240 KB take 240 ms, the target rose to its cap, and a standby's flush then passed `sync_timeout`. The transfer time at the peak rate is subtracted.
- **An append's own latency overestimates the rate**, if what was ahead of it was almost saved. The interval starts at the last save before it.
- **A floor of two requests** is 480 ms of a 2 MB/s interface with two synchronous standbys, which looked like a stall. The floor is 128 KiB.

## The queue

Flows are ordered by finish tags. A refused flow keeps its tag, or a large append would lose its turn each second. With that alone, 30 retrying writers kept a light one waiting for 5.7 s,
so a small append from a flow within its share goes to the front, up to 32 KiB for each large append. Refusals begin only after 3 s of late appends, so that a failover or a stall causes no 429.

A refusal wastes all that the producer sent after that append, so the Go client halves its window. Released clients do not, and got the same rate and latency in a run with 300 connections.

## What else overload needed

- **The network scheduler takes a queue that commits keep full for a longer path**, and grants asynchronous standbys their share: 48 to 58% of the capacity was saved. The primary now ships nothing
  outside the wait set while every link has a queue. Acknowledgements arrive in bursts, so it needs the highest delay between two ticks, not the last.
  A pause of the primary delays every link too, so a round trip that spans a late tick does not count. With a starved commit set, the worst lag of 60 seeds was 2.2 s
  without that rule, 2.0 s when it covered only pauses of 100 ms, and 1.6 s with it, the same as when no standby is ever held back.
- **The journal writes each byte twice.** On disks of 3 MB/s, 1.2 to 1.4 MB/s were saved with it and 2.2 MB/s without, in one run each. The rest probably goes to the zeros of a growing ring; that was not traced.
- **Changes get pauses, not a lower rate.** A rate measured during a stall is near zero, and would outlast its cause. A pause in proportion to the last window shrinks by itself.
- **The attached receiver was refused** when other writers had filled the host's buffers, or its log's share of them, and so were fences and retries. It now overdraws the budget, since it bounds itself.

## Results

On real processes, on three busy cores, with `dev limit` and `bench`. The light writer is `epochlog append`, including its start.

| Limit and load | Saved | Worst light append |
|---|---|---|
| Disks of 3 MB/s, 9 MB/s from 300 connections, 14876c23 | 2.0 MB/s | unknown after 10 s |
| The same, now | 2.2 MB/s | 0.7 s |
| 40 Mbit/s, five times the capacity | 98% | 0.5 s |
| All nodes on one core, 200 MB/s from 100 connections | 75 MB/s; the capacity was not measured | 1.2 s |
| 10 Mbit/s, five times the capacity | 76 to 91% | 1.1 s |

At 10 Mbit/s one request takes 410 ms to reach both synchronous standbys. Any more passes `sync_timeout`, a lagging candidate enters the wait set, and writes flap until it has caught up.
In the simulator, at 1.5 MB/s, that made a light append wait 2.3 s during a join.

Switchovers and removals completed under the disk and network limits. On the one core, a switchover to an asynchronous standby that had lagged for 20 s was canceled: a pause is at most 750 ms.

The normal path gains a few comparisons for each append, and one exponential for each commit. Three alternating runs on a busy machine varied by a factor of four, and showed no difference.

**Tests.** `test/sim/overload_test.go`, and package `admission`.

## An independent check

A model tester restored the tests' first bounds: 1 MB/s, 2 s for a light append also during a change, and no swap. Some seeds miss the 2 s, also at 1.5 MB/s, and at 1 MB/s a few swap a standby, wait 4.6 s or save 85%. Those are marked.
A sudden drop of capacity is marked too. Stopping at the age of the oldest unsaved append would not cure it: the age must allow for slow flushes, and ten times that is still 4.5 s.
[Slow flushes](bugs/bug-slow-flushes-shrink-the-window.md) were a regression, which a measurement of each host's flushes has cured unless they are irregular.

On real processes with disks of 3 MB/s, it recorded HTTP appends with and without a producer, and `append` of this build and of 14876c23, through two switchovers and a failover.
No refused append was stored, and no saved one was lost, repeated or reordered.

## A second reading of the marks

A model reviewer found that the marks excused more than their entries: 5 s for 4.3 s, 7 s for 4.6 s, 70% for 76%, any number of epochs, and a wait in another log.
An excused wait over 4 s, or a low rate, also ended its scenario before the remaining checks, and the test of a sudden drop had lost its check of the recovery. No mark ends a scenario now.

In 30 seeds, a light append took over 2 s in 11 of 300 runs with slow disks, at worst 3.3 s, and in 50 of 240 with a slow network, at worst 4.8 s. The marks allow 4.3 and 6 s.

One cause was traced. The simulated writer's connection is reset when it is silent, and a retry waits until the log's whole end is saved, even if its own records are saved already.
With resets more frequent than commits, one append waited 6.8 s. Answering such a retry at once would reorder a producer's results, and was not tried.

**The bound of 4.3 s did not hold.** With the restored check of the recovery, seed 27 of `TestLightWriterIsServedAfterASuddenDropOfCapacity` had a wait of 4.8 s, over 12 s after the drop. It has [the same cause](review-of-changed-tests.md#the-wait-of-48-s).
The entry had understated the bug, so it now says 5 s, and the mark has its former bound of 5 s again. The target of 2 s is unchanged, and missed.
