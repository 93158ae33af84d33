# Slow flushes shrank a primary's window

- **Found by:** an independent model tester. With flushes of 400 ms and 2 MB/s offered, real processes saved 0.6 MB/s, and those of 14876c23 saved 1.7 MB/s.
- **Cause:** a commit under load waits for two flushes, and the [window](../overload.md) took that for a queue. It cannot tell: to one log, other logs' bytes on the same disk look like a slow flush.
- **Fix:** each host measures its flushes with the bytes of all its logs (`admission.FlushMeter`). If a flush takes as long as one of twice its size, its time is fixed, and acknowledgements carry it to the primary.
  The window's target is at least three times that. While two such flushes explain a commit, the window grows, and waiting for it does not count as overload.
- **Test:** `sim.TestLogKeepsItsRateWithVerySlowFlushes`, and package `admission`.

## Results

Real processes on four busy cores, with `dev limit --flush-delay` and 15 s of `bench` at 2 MB/s. The rate includes the wait for the last append. Several clusters ran at once.

| Flushes | 14876c23 | Before, two runs | Now, three runs |
|---|---|---|---|
| 300 ms | 1.83 MB/s, p99 1.7 s | | 1.84 to 1.93 MB/s |
| 400 ms | 1.77 to 1.81 MB/s, p99 2.1 to 2.3 s | 1.08 and 1.13 MB/s, p99 13 s | 1.75 to 1.79 MB/s |
| 600 ms | 1.76 MB/s, p99 3.0 s | | 1.61 to 1.73 MB/s |

The window needs several commits to grow, and 14876c23 had none. So with flushes of 600 ms, the median latency of those 15 s is 3.4 to 5.3 s instead of 2.1 s.
With disks of 3 MB/s and twice that load, none of 706 commits in five runs had a fixed flush time.

## What failed

| Variant | Result |
|---|---|
| A higher bound of the log's own target: 1 s, or 1.5 s | It recovered from flushes of 400 or 600 ms, and a light writer waited 2.1 or 2.5 s beside 16 overloaded logs. |
| That, and restore the window if shrinking it lowered the rate | The light writer waited 2.8 s. |
| One slow flush of under 128 KiB as proof | A stall looks the same, and with a segment write beside it no flush is that small. |
| A flush's size when it was requested | A flush takes later log along, so a large one passed for a small one, and the fixed time rose to 1 s. |
| Open the window at once, or double it for each commit | On a disk that also lacked bandwidth, one flush passed 2 s and caused a failover. It now grows by the rate, plus 512 KiB. |
| Growth by the rate alone | A window of one request of 240 KB never got room for a second. |
| One series of equal flushes | It passed the simulator. Real flushes of a segment take one or two syncs, which ended the series: one run saved 0.86 MB/s. |
| Trust any two equal flushes | It passed the simulator. On real disks of 3 MB/s, flushes vary by hundreds of milliseconds, 14 to 31% of the commits had a fixed time, and some took 2.4 s instead of 1.6 s. |
| Distrust a disk only for fast flushes between slow ones | Two of three such runs still had a fixed time. Now any duration that is no multiple of the others counts. |

## Limits

- A disk whose slow flushes vary widely is distrusted, and keeps the old rule: a target of at most 900 ms, or 1.5 times `sync_timeout`. No test covers its rate.
- The proof needs flushes of different sizes. Several logs that bypass the journal at the same time may give none, and their windows then follow the old rule. Only one log was measured on real processes.
- In the simulator, with flushes of 300 ms, disks of 4 MB/s and three times that load, an earlier variant, which distrusted no disk, saved 1.1 to 1.4 MB/s instead of 0.4 to 1.1. The light writer's worst wait was 2.3 to 6.8 s instead of 1.1 to 7.3 s.
