# Pacing a standby or reader that catches up

> **Replaced.** The schedulers of [traffic-classes](traffic-classes.md) replaced these pacers.

## Problem

Under load, seeding or a cold read may raise the p99 of writes by 25%. The first pacer ([scale.md](scale.md)) missed that on a capped link. On one
machine, where it had not been measured, the p99 doubled or quadrupled.

## Changes

1. **Bursts.** The rate was right on average, but came in frames of 512 KiB, or messages of 256 KiB. One frame takes 4 ms at 1 Gbit/s, and a synchronous batch
   waits behind it. A frame now stops at its quota, and a reader's message has 2 ms of its rate. The end of a quiet period no longer leaves 8 MiB of quota.
2. **The threshold.** At 1.5 times the minimum latency plus 2 ms, the pacer did not react until the target was long missed. It now takes a quarter off the rate at 1.2 times the
   lower quartile of the last 20 s, and half at 1.5 times. The rate starts at 16 MiB/s, not 32, and rises by a thirty-second, not a sixteenth.
3. **Readahead.** A buffered read makes the kernel read up to 8 MiB at once, on the disk that commits wait for. Paced log is now read directly. A direct read is slower, so a sender or
   reader that falls behind its pace goes back to buffered reads.

The first two were measured only together, as `65f1a1a`. `60b9590` has all three, and the event loops. "All three" is a build from before those were merged.

## One machine

Three nodes on an 8-core virtual machine (a 64 KiB flush took about 0.15 ms on that kind earlier), `bench --rate 40000 --batch 4 --connections 300`, 6 s for each phase. Each row is a fresh cluster,
and gives the p99 in ms and the reader's or standby's MB/s. The ratios are to the mean of the two quiet phases. Versions alternated within a group.

| Version | Quiet, before and after | Cold read | Seeding | Ratios |
|---|---|---|---|---|
| `9b176d4` | 3.9, 3.4 | 14.1 at 182 | 14.3 at 104 | 3.8, 3.9 |
| | 11.8, 5.6 | 17.6 at 110 | 21.8 at 71 | 2.0, 2.5 |
| | 9.3, 10.0 | 20.3 at 151 | 18.0 at 101 | 2.1, 1.9 |
| `60b9590` | 8.0, 6.9 | 7.1 at 55 | 7.8 at 54 | 0.96, 1.05 |
| | 4.0, 6.6 | 5.5 at 87 | 4.5 at 65 | 1.04, 0.86 |
| | 6.6, 3.1 | 3.6 at 90 | 4.0 at 77 | 0.74, 0.83 |
| **An earlier group** | | | | |
| `65f1a1a` | 2.5, 15.5 | 7.8 at 88 | 11.1 at 53 | 0.87, 1.24 |
| | 9.3, 10.5 | 13.3 at 51 | 13.9 at 50 | 1.35, 1.41 |
| All three | 3.2, 2.5 | 3.0 at 88 | 3.9 at 85 | 1.06, 1.37 |
| | 2.9, 1.7 | 2.9 at 89 | 2.5 at 85 | 1.28, 1.09 |
| | 5.4, 5.6 | 4.6 at 83 | 5.8 at 55 | 0.83, 1.06 |
| | 12.5, 9.7 | 9.6 at 55 | 11.1 at 51 | 0.87, 1.00 |

In three more runs, `65f1a1a` seeded at a p99 of 25.5, 11.6 and 11.4, between quiet phases of 3.2 to 14.2. It never got under 11 ms, so here readahead was the main cause.

## Separate machines

The primary's link was capped at 1 Gbit/s, with two synchronous and five asynchronous standbys, `bench --rate 8000 --batch 4 --connections 300`, and 10 s for each phase. The seeded standby is a sixth.

| Version | Quiet, before and after | Cold read | Seeding | Ratios |
|---|---|---|---|---|
| `9b176d4` | 11.3, 22.5 | 26.1 at 43 | 20.6 at 36 | 1.54, 1.22 |
| | 16.4, 15.2 | 21.3 at 47 | 40.2 at 33 | 1.35, 2.54 |
| | 13.0, 11.9 | 16.1 at 34 | 26.6 at 42 | 1.29, 2.14 |
| | 12.9, 23.4 | 22.8 at 47 | 18.9 at 36 | 1.26, 1.04 |
| | 15.3, 22.8 | 21.8 at 24 | 33.4 at 40 | 1.14, 1.75 |
| | 32.0, 12.5 | 29.9 at 24 | 26.1 at 42 | 1.34, 1.17 |
| `65f1a1a` | 18.1, 15.3 | 23.4 at 17 | 23.2 at 24 | 1.40, 1.39 |
| | 17.5, 14.0 | 19.6 at 21 | 20.9 at 17 | 1.24, 1.33 |
| | 16.0, 15.6 | 14.7 at 19 | 17.5 at 20 | 0.93, 1.11 |
| All three | 12.6, 10.6 | 17.4 at 23 | 13.3 at 27 | 1.50, 1.15 |
| | 17.1, 15.3 | 17.4 at 16 | 21.9 at 21 | 1.07, 1.35 |
| `60b9590` | 17.9, 12.3 | 13.8 at 36 | 11.0 at 39 | 0.91, 0.73 |
| | 26.4, 50.1 | 37.2 at 18 | 41.6 at 16 | 0.97, 1.09 |
| | 11.3, 10.1 | 10.4 at 19 | 15.2 at 20 | 0.97, 1.42 |

Over the last five rows the medians are 0.97 and 1.15, against 1.31 and 1.49 before. **The medians meet the target, and three of those ten runs do not.** Two quiet phases of one row differ by up to 2.6 times, so
single ratios prove little. In several runs the pacer stayed near its lowest rate, where it has nothing left to give.

## A reader overtaken by a burst

A bulk load with a history of 128 MiB failed at once with "offset has been released". Its reader followed the end, fell 8 MiB behind in the first 10 ms, and was paced at a write rate that was
half a second old. A reader is now unpaced while its lag is 8 MiB above its best. That was added after the measurements above.

## The price

Catching up under load takes longer: about half the earlier rate on the capped link, and half to three quarters on one machine. Noise from other causes lowers the rate too. The floor is unchanged, at the write rate
plus 8 MiB/s, so every lag ends. `TestStandbyCatchesUpAtTheLowestRate` checks that with bursty writes and missed slots. Without the quota's carry-over (`c09c0a8`), its standby falls
from 168 MB behind to 306.

Each lagging reader gets that floor by itself, so many at once can still fill a link. Reads from a standby are still not paced.
