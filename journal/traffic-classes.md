# Traffic classes

> **Partly replaced.** [queue-prediction](queue-prediction.md) replaced the rate limit and the jitter filter.

## The problem

With the primary's interface at 4 of its 8 copies, commits waited seconds while asynchronous standbys stayed fresh. The pacers of [catch-up-pacing.md](catch-up-pacing.md) only limited what a standby
got *beyond* the write rate, and capped that, so a paused standby gained 11 MiB/s. Here `e714579`, which still has them, carried 8,438 of 20,000 records/s at a p99 of 5.1 s.

## Options

| Option | Verdict |
|---|---|
| Priorities in the kernel (`prio`, `fq`, DSCP, `ioprio`) | The queue is usually in another device. `ioprio` was not tried. |
| A window for each lower link, as in LEDBAT | Its feedback takes a remote round trip, and readers and uploads have no acknowledgements. The commit links report the same queue within a millisecond. Not built. |
| AIMD on a rate | On paper, its sawtooth puts its peak into the p99, and it either collapses under noise or recovers slowly. Not built. |
| **Pause on delay, and limit all traffic to a gain times the highest recent rate** | The pause holds the queue short. The limit only bounds the overshoot, so it need not be exact. Commits are charged to the same limit, so their bursts displace the lower classes at once. |

A replica asks for bandwidth through its `Ready`, and builds a frame after the grant. Blocking the sender instead would age the frame's stamp, and hold up the link's control messages.

## What went wrong, in order

1. **A stale limit.** After the capacity fell, the limit stayed five times too high for 640 ms. A queue that grows beyond 4 ms now cuts it. Simulated: 329 ms to 18, together with the first guard on warm candidates.
2. **Warm candidates were not scheduled.** Any short stall warmed two, their backlog filled the interface, and that looked like a further stall. On separate machines two runs of four had a p99 of 113 and 120 ms; a trace showed 1.9 MB
   sent without a grant in each 20 ms, against 0.4. They now obey the limit but not the pause. Simulated, alone: 550 ms to 31.
3. **All standbys lagged alike**, so losing a synchronous one would stop writes until another had caught up. The next candidate now has its own class. `anticipation` is meant to keep that priority for a class with one sender; no run has isolated its gain.
4. **A standing queue compounded** to 716 ms in the model, because the tolerance was an eighth of a baseline that included it. It now derives from the lowest delay ever seen.
5. **Jitter starved everything.** With stalls of up to 30 ms, the model's lower class got 0.00 of a spare 0.5.
   - An adaptive CoDel window gave 0.07, and queues of 47 to 100 ms elsewhere. Dropped.
   - Measuring how far the delay rises *during a pause*, and tolerating three times that, gave 0.02: each stall still halved the limit.
   - Cutting only the lower classes' part of the limit, and only while the queue lasts, gave 0.40. On separate machines, builds without the tolerance sent 342 to 431 Mbit/s of 700, of which 340 were commits.
   - The price is latency on a noisy, full link. Forgetting the jitter faster there (0.7 an interval) gave 0.22 in the model and 507 to 554 Mbit/s. Dropped.
6. **Standbys did not yield a throttled disk.** With nine nodes on 200 MiB/s, a closed loop got 19,000 to 21,000 records/s, as before, against 49,000 with three. Such a disk is fast until its budget is spent. A stall now cuts the standby's rate.
   In the model its share beside a burst fell from 0.17 to 0.02, and alone rose from 0.34 to 0.86.
7. **The limit returned to 16 MiB/s between pauses**, above the capacity of a slow link. It now does so only after 2 s without a queue. `TestWarmCandidateDoesNotFloodAFullInterface`, in which commits alone
   take two thirds of 10 MB/s, then passes six of eight seeds instead of three; the others reach 28 and 34 ms against its 25. Discounting the rate by the queue's growth made that four. Dropped.
8. **Rare commits missed every pause**, so their jitter was never measured, and standbys crawled after a few large records. A tenth of the gap between samples is now tolerated: 0.07 of the capacity to 0.65 in the model.

Over 120 seeds, the workload of the test in item 7 exceeds its 25 ms in 61, at worst with 56 ms. The warm candidate is the lesser cause: 38 of those 61 granted it nothing, and
21 of 40 seeds fail without any stall. Bursts of commits alone queue for 11 ms, at worst 24, on that link. They raise the delay during a pause, so they pass for jitter, and up to 12 ms of our own queue is then tolerated.
Samples within that tolerance count as clear, so bytes that only entered the queue raise the limit, which reached 2.4 times the capacity. These changes were tried in the simulator, each on top of the previous:

| Change | Seeds of 120 above 25 ms | Worst |
|---|---|---|
| No tolerance once the delay has stayed above 4 ms for 20 ms | 39 | 48 ms |
| A warm candidate pauses while every commit link is delayed and no standby has stalled | 32 | 46 ms |
| The limit rises only after an interval whose last sample is within 4 ms | 19 | 36 ms |

The model's tests pass with all three. None is adopted yet: item 5 shows that less tolerance can starve the standbys on real machines, and that was not measured.

Items 6 to 8 came after the runs below, and were checked only in the model and the simulator.

A network pause is also bounded by what the lower classes can have queued. [postgres-serve.md](postgres-serve.md#each-hop) has the reason and the numbers.

A synchronous standby gets no delay samples for its network, so nothing limits what it sends to its own readers. Passing it the link's delay in each `Ship` was tried, and not kept for lack of measurements.

With no disk limit, on 8 cores, a closed loop got 170,000 and 159,000 records/s with three nodes, and 85,000 and 93,000 with nine (before: 174,000 and 226,000; 74,000 and 87,000), with no lag. Processor time, the likely limit there, is not scheduled.

## Runs at `4f45290`

p50 / p99 / longest, in ms. Separate machines, 700 Mbit/s, 20,000 records/s in batches of 4, 5 s each, alternating:

| No async standbys | Six | Mbit/s | Six, no relay | Mbit/s |
|---|---|---|---|---|
| 10.6 / 23.8 / 33 | 11.5 / 24.3 / 38 | 632 | 14.2 / 34.2 / 48 | 591 |
| 8.8 / 26.6 / 44 | 17.0 / 34.0 / 41 | 670 | 14.0 / 27.8 / 34 | 669 |
| 12.7 / 26.9 / 49 | 31.2 / 54.0 / 70 | 635 | 30.0 / 139 / 170 | 577 |

Minutes later the control alone had a p99 of 203 ms, so single ratios prove little. With `tbf`, as p99 unless stated:

| Scenario | Control | Event | Before, control and event |
|---|---|---|---|
| 4 of 8 | 10.1, 4.5, 10.1, 10.9, 8.7, 7.6 | 25.1, 12.6, 16.8, 52.7, 20.5, 24.2 | |
| 6 of 8 | | 15.1, 28.7, 18.0, 48.2, 27.2, 37.1 | |
| A site returns, longest | 19, 25, 16 | 107, 56, 67 | 23, 29, 21; 118, 159, 85 |
| A cold reader, longest | 18, 21, 15 | 22, 26, 18 | 10, 12, 14; 23, 22, 18 |
| A standby catches up | 4.9, 3.7 | 9.4, 4.6 | 8.9, 8.6; 8.4, 9.3 |

The control of "4 of 8" has six fewer processes on the same cores and disk: nine nodes with no limit at all had a p99 of 7.0 and 8.5 ms.

## The automatic relay

Nothing shows spare capacity while it is unused, so the relay is turned off by trial, with a doubling period. That is safe because a failed trial costs only lag.

### A site that never caught up

With two clusters on the same two cores, `TestFullInterfaceHoldsStandbysBackUntilARelayTakesOver` elected a new relay every 2.5 s, and the lag grew. Not blaming a throttled relay did not help by itself.
A trace of each standby's lag and class showed that the elections were mostly a symptom:

- Each stall of 25 ms warmed two targets, which left their relay and got their own copies of the site's backlog, in the highest class. Those filled the interface, with queues of 100 ms, which were further stalls.
  A warm target now stays relayed while its relay has more than 50 ms of writes unsent. The price: if the relay hangs while a synchronous standby stalls, that target's trial can start later.
- The next candidate was often a target, so the link that carried its log had the lowest class of any standby. A relay now inherits its targets' class.
- The starved relay was replaced, and each election sent direct copies until the new links were up. A relay that mostly waits for grants is now kept, unless a standby is too far ahead to be its target.

Before, none of four such runs ended within 50 s. After, twelve of twelve passed, in 9 to 27 s. No run isolated the gain of each change.

## Waits during deletion

This ext4 has `discard` and no journal, so a truncation discards at once, and a flush waits behind it. A loop of 64 KiB flushes, beside the deletion of twelve files of 64 MiB, in two rounds:

| Deletion | One step | Flush p99 | Longest |
|---|---|---|---|
| Whole files, back to back | 9 to 10 ms | 9.5, 12.0 | 16.5, 15.7 |
| 8 MiB, then 10 ms | 1.6 ms | 2.6, 1.8 | 3.5, 5.4 |
| **8 MiB, then three times the step** | 1.6 ms | 2.7, 2.3 | 4.2, 3.4 |
| 2 MiB, then three times the step | 0.6 ms | 7.4, 1.4 | 17.2, 5.0 |

Nodes already deleted in steps. The development cluster, which the soak uses to retire a standby, removed whole directories, and now does not. The waits of 260 to 380 ms were not reproduced, so this is the likely cause, not a proven one.
