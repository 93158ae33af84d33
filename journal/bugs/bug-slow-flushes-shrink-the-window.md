# Slow flushes shrank a primary's window (partly open)

- **Found by:** an independent model tester. With flushes of 400 ms and 2 MB/s offered, real processes saved 0.6 MB/s, and those of 14876c23 saved 1.7 MB/s.
- **Cause:** a commit under load waits for two flushes. The [window](../overload.md) falls to its floor before it measures the fixed latency, and a target of twice one flush then never lets it grow.
- **Fix:** above 225 ms the target is three times the fixed latency, and its bound is 900 ms instead of 750 ms. With flushes of 300 ms the log now recovers after 8 to 12 s.
- **Why the rest is open:** one log cannot tell a slow flush from other logs' bytes on the same disk. Each faster variant made a light writer wait over 2 s beside 16 overloaded logs on disks of 4 MB/s.
  A cure needs the bytes in each flush of the host.

| Variant, in one or two simulated runs | Flushes from which it recovers | Worst light append |
|---|---|---|
| Before | none of 300 ms or more | 1.7 to 1.9 s |
| Three times, at most 900 ms (chosen) | 300 ms | 1.9 s |
| At most 1 s | 400 ms | 2.1 s |
| At most 1.5 s | 600 ms | 2.5 s |
| That, and restore the window if shrinking it lowered the rate | 300 ms without a refusal, and 600 ms | 2.8 s |

**Test:** `sim.TestLogKeepsItsRateWithVerySlowFlushes`.
