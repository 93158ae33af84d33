# The runs behind the performance page

[The page](../docs/reference/performance.md) gives medians and ranges for `e40f6a4e`. These are the runs, on fresh 32-vCPU guests that ran nothing else. Each binary used its own `epochlog bench`.
*CPU wait* is the time that the guest's CPUs waited for the host, summed over a round of about 100 s, so of about 3,200 s. The flush is the mean of `dd bs=4k oflag=direct,dsync` over allocated blocks, before and after the round.

## Latency

`benchmarks/compare.py --rounds 1`, in the order of the rows; p50 / p99 in ms. The first version has no `bench --poll`. Rounds 4 and 5 ran on a second guest.

| Round | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| CPU wait, s | 1,103 | 21 | 6 | 16 | 1 |
| Flush, ms | 0.18, 0.22 | 0.16, 0.15 | 0.11, 0.11 | 0.12, 0.10 | 0.12, 0.18 |
| `polled`, `14876c23` | 740 / 1,025 | 1.33 / 7.45 | 1.10 / 5.15 | 1.06 / 5.94 | 1.09 / 6.02 |
| `polled`, `e40f6a4e` | 38 / 316 | 1.22 / 9.35 | 0.95 / 2.12 | 1.62 / 48.7 | 0.91 / 1.88 |
| `polled-steady`, `e40f6a4e` | 6.5 / 373 | 1.01 / 1.86 | 1.06 / 2.67 | 1.06 / 1.83 | 0.89 / 1.74 |
| Floor, polling on separate cores | 0.85 / 1.72 | 0.87 / 1.92 | 0.74 / 1.50 | 0.79 / 2.03 | 0.70 / 1.37 |
| `birchmoor`, `53ab5df5` | 19 / 85 | 3.35 / 8.19 | 2.67 / 5.78 | 3.22 / 7.19 | 2.69 / 5.57 |
| `birchmoor`, `14876c23` | 352 / 668 | 1.66 / 6.50 | 2.04 / 7.54 | 1.67 / 6.74 | 1.83 / 6.72 |
| `birchmoor`, `e40f6a4e` | 844 / 1,681 | 1.84 / 7.87 | 1.60 / 3.70 | 1.50 / 4.35 | 1.63 / 4.83 |
| Floor, sleeping on shared cores | 10 / 37 | 1.99 / 5.36 | 1.43 / 4.00 | 1.42 / 3.51 | 1.49 / 3.77 |

In round 1 the current build saved only 31,500 of the 40,000 records/s of `birchmoor`, and the first version, which never polls, 39,800. The host's load was not constant during that round,
so this suggests that polling costs much on a starved guest, and does not prove it.

Six more rounds of `polled` ran on a third guest, with a flush of 0.12 to 0.14 ms. The CPU wait was 1 s in the first three together, and 6 s in the others.

| Round | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|
| `14876c23` | 1.24 / 6.76 | 1.19 / 6.17 | 1.12 / 5.95 | 1.30 / 7.09 | 1.85 / 7.07 | 1.80 / 6.37 |
| `e40f6a4e` | 1.11 / 2.04 | 1.07 / 2.24 | 1.03 / 2.15 | 1.01 / 14.5 | 1.46 / 17.4 | 1.39 / 3.33 |

## Why `polled` varies

The current build has a p99 of about 2 ms in half of the rounds, and of 9 to 49 ms in others. I first blamed the host, but round 9 had only 0.1 s of steal time.
So I ran 24 trials of `e40f6a4e` alone with `bench --timeline`, and compared each p99 with that of `schedule_delay`, which is how late the generator sent its appends. The disk was not probed.

| Trials | CPU wait, s | p99 in ms, and the generator's where it exceeds 1 |
|---|---|---|
| 1 to 4 | 1 | 1.9, **659**, **365** (5.8), 1.6 |
| 5 to 8 | 8 | 2.9, 31 (29), 2.4, 42 (39) |
| 9 to 12 | 6 | 3.3, 1.8, 2.3, 1.9 |
| 13 to 16 | 0.3 | 48 (44), 1.9, 2.0, 2.2 |
| 17 to 20 | 23 | 1.9, 201 (198), 4.0, 9.0 |
| 21 to 24 | 262 | 22 (7.8), 15 (4.8), 20 (7.4), 23 (7.5) |

- In four trials the generator's own delay is nearly all of the p99, and it began before the retirement in three of them. Whether `bench --poll` or the client under it falls behind is not known.
- The last four ran on a starved guest.
- In trials 2 and 3 the generator was on time and the guest had its CPUs, yet appends waited up to 726 and 461 ms. In trial 2 that began before the retirement. Both ran in the guest's first minute,
  just after a build, so the disk may have stalled. That is a guess: nothing excludes the product.

Next, run `benchmarks/pauses.py`, which probes the disk meanwhile, and profile the generator in a late trial.

## Closed loops

| Round | 1 | 2 | 3 |
|---|---|---|---|
| CPU wait, s | 60 | 51 | 27 |
| Flush, ms | 0.25, 0.14 | 0.13, 0.15 | 0.11, 0.15 |
| `single`, p50 ms: `53ab5df5`, `14876c23`, `e40f6a4e` | 1.23, 0.65, 0.47 | 0.95, 0.48, 0.62 | 0.86, 0.45, 0.47 |
| `concurrent`, thousand records/s | 134, 233, 247 | 123, 259, 159 | 134, 246, 248 |
| The floor of `concurrent` | 361 | 346 | 377 |
| `batched`, thousand records/s | 516, 598, 728 | 463, 775, 734 | 530, 759, 779 |

The disk's bandwidth, against which the page sets `batched`, is from the peers' run on another guest.

## The other runs

| Run | Duration, s | CPU wait, s | Flush afterwards, ms |
|---|---|---|---|
| `demo` | 50 | 0.4 | 0.10 |
| `demo --estate`, three times | 86, 89, 91 | 10, 6, 2 | 0.11 to 0.13 |
| `estate.py`, without the rolling restart and the replacement | 198 | 16 | 0.12 |
| The rolling restart | 479 | 110 | 0.14 |
| The replacement, whose creation of logs took 14.5 s | 115 | 171 | 0.10 |
| `faults recovery`: no event, async changes and switchover. My timeout ended it before the other events | 301 | 3 | 0.10 |
| The same: a killed primary or synchronous standby | 98 | 58 | 0.13 |
| The same: a frozen primary | 65 | 3 | 0.13 |
| The peers | 537 | 13 | 0.17 |

In the rolling restart, the longest waits were 243, 239, 261 and 289 ms for the nodes of `main`, 155, 223, 324 and 355 for `east`, 159, 176, 367 and 287 for `west`, and 79 to 115 for the witnesses. The longest stop took 10.1 s.

## After writers' fences and consumers

These runs are of `25e30af6`. The cost of consumers' commits [misses its goal](named-consumers.md#the-cost-of-commits): the writers' p99 rose by 28% at 40,000 records/s, and by 33% at 2,000.

A log that uses neither feature shows no slowdown in `benchmarks/compare.py --rounds 1 --seconds 4 --scenarios single,concurrent,batched`. It ran twice, the second time with the binaries in reverse order.
The CPU wait was 43 and 4 s, and the flush 0.13 and 0.14 ms. Two rounds cannot exclude a difference of a few percent.

| Rounds 1 and 2 | `e40f6a4e` | `25e30af6` |
|---|---|---|
| `single`, p50 ms | 0.50, 0.49 | 0.48, 0.45 |
| `single`, p99 ms | 0.84, 0.81 | 0.77, 0.73 |
| `concurrent`, thousand records/s | 219, 271 | 221, 264 |
| `concurrent`, p99 ms | 24.9, 19.1 | 23.5, 19.7 |
| `batched`, thousand records/s | 710, 785 | 774, 787 |
| `batched`, p99 ms | 37.0, 34.8 | 37.4, 33.0 |

### Reading the archive

`benchmarks/archive.py --rounds 1 --gigabytes 1 --scenarios read,wal` ran with SeaweedFS 4.18 and PostgreSQL 15, in the order of the rows. My time limit left out a third round of `25e30af6`.
Rates are in MB/s. The flush is that before `read` and before `wal`.

| Build | CPU wait, s | Flush, ms | `read` | The store | `restore-wal` through a node | Without a cluster | The store |
|---|---|---|---|---|---|---|---|
| `14876c23` | 0.2 | 0.18, 0.12 | 584 | 2,861 | 474 | 639 | 3,884 |
| `25e30af6` | 0.2 | 0.12, 0.12 | **259** | 3,276 | 593 | 645 | 3,825 |
| `14876c23` | 35 | 0.16, 0.17 | 514 | 3,111 | 652 | 749 | 3,112 |
| `25e30af6` | 91 | 0.15, 0.19 | **237** | 1,781 | 578 | 338 | 3,230 |
| `14876c23` | 8 | 0.26, 0.11 | 520 | 2,984 | 624 | 638 | 2,438 |

An earlier comparison gave 233 to 243 MB/s through a node, against 234, 459 and 489 for `14876c23`, whose one slow run left it open whether that was noise.
The first pair had almost no CPU wait and differs by a factor of 2.3, so I took it for a regression of the read path. The 338 MB/s are from the run with the most CPU wait, and were not repeated.

### Where the slow read waits

The sustained rate is about the same. A read that starts a few seconds after the load waits for the network scheduler, in both versions. No code was changed.

`archive/reader.go` is the same in both versions, and the network's scheduling in package `traffic` is too. CPU profiles of the node, each over three reads of 0.4 GB, had 3.05 and 3.00 s of samples in the same functions.

A variant of the `read` scenario read the same 1 GB three times, with an execution trace of the node's first 10 s. The second read used the command of `14876c23`. The CPU wait was at most 0.3 s. All figures are seconds.

| Build | First read | Second | Third | Blocked in `traffic.(*Limiter).await` | Blocked in `awaitArchived` |
|---|---|---|---|---|---|
| `14876c23` | 1.97 | 1.53 | 1.44 | 0.49 | 0.08 |
| `ddbcf1db` | **4.01** | 1.43 | 1.59 | 2.28 | 0.11 |
| `14876c23` | 1.72 | 1.35 | 1.39 | 0.37 | 0.08 |
| `ddbcf1db` | **2.81** | 1.55 | 1.57 | 1.25 | 0.18 |
| `14876c23` | **3.97** | 1.08 | 1.25 | 2.57 | 0.08 |
| `ddbcf1db` | **3.80** | 1.46 | 1.30 | 2.33 | 0.08 |

The wait is under `scheduledSink.Send`, for grants of the network limiter. The store and the read-ahead are not the limit.

I guessed that the read starts within `CommitTimeout`, 2 s, of the last append. That alone is wrong: a read directly after a load was fast.
One cluster of each build gave these times. The last four reads each followed a new load of 100,000 records/s for 1 s.

| Start of the read | 7 s after the first load | At once | After 3 s | At once | After 3 s |
|---|---|---|---|---|---|
| `14876c23` | 1.37 | 1.38 | **3.31** | 1.44 | **3.44** |
| `ddbcf1db` | 1.42 | 1.47 | **2.01** | 1.31 | **1.86** |

So the delay depends on when the read starts, and here the release was the slower. The benchmark starts its read 2 to 3 s after the load, when the last upload has ended.
The largest delays are close to `CommitTimeout`. An untested guess is that a late sample reaches `ObserveCommit` about then, after which the scheduler paces for 2 s by a capacity that no further sample raises.
Why the benchmark meets the delay more often with the current build is not known. The scheduler protects the latency of commits, so a change needs more evidence than this.

Next, log the samples of `ObserveCommit` and the capacity after a load ends, and let the benchmark report a first and a repeated read.
