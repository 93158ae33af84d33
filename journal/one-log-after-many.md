# One log's throughput after the work on many logs

`compare.py concurrent` (3,000 connections, closed loop) had become about 10% slower than at 14876c23. Two changes leave about 5%.
So the goal, no slower than that release, is missed. All runs had 32 cores; rates are in thousands of records/s.

## Profiles

At 84d5debb, with a median flush of 0.11 to 0.18 ms: 279, 268, 277 and 285 for the release, against 210, 246, 250 and 261.
The run with 210 waited for the hypervisor. CPU time for each append, over all four runs unless noted:

| | Release | 84d5debb |
|---|---|---|
| Primary | 35.2 µs | 38.1 µs |
| Its garbage collection (first runs only) | 0.2 µs | 1.4 µs |
| Its committer | 2.5 µs | 2.9 µs |
| Load generator (three runs) | 35.4 µs | 37.6 µs |

Admission and the batched link writes were suspected. `Submit` as a whole grew by only 0.3 µs, and the link writes not at all.

## Changes

- **Staging buffers.** They had moved from each log to a `sync.Pool`. A miss allocates at least 4 MiB, which brings on the next
  collection, which empties the pool. With `GOGC=5` to magnify it, the primary allocated 546 MB of them in 10 s, against 22 MB.
  Four buffers of each size now stay outside the `sync.Pool`, whatever the number of logs.
- **Separate small objects.** The client's added time is spread over first accesses to the group, the link and their lists. Cache
  misses and false sharing are the likely cause; no hardware counter confirmed it. The lists now start inside their owners, and a
  session contains its first link.

With both, and synchronous writes of 0.11 to 0.22 ms:

| Scenario | Release | After |
|---|---|---|
| `concurrent` | 282, 278, 282 | 274, 268, 269 |
| `batched` | 820, 796, 799 | 779, 817, 769 |

The median CPU time for each append of `concurrent` rose from 36.1 to 37.9 µs in the primary, and from 36.9 to 39.9 µs in the load
generator. So the change in the client has shown no gain. The 10% and the 5% come from different machines.

## A comparison that failed

The runs that were to give each change's own gain met a busy hypervisor (median flush 0.12 to 0.20 ms), so that gain is unknown.

| Scenario | Release | Both changes |
|---|---|---|
| `concurrent` | 176 to 268 | 169 to 273 (neither change: 164 to 224; staging only: 203 to 257) |
| `batched` | 619, 727, 630 | 487, 625, 732 |
| `separate-single` | 1.69, 2.03, 1.85 | 1.50, 1.90, 2.30 |
| `polled`, p99 at 40,000 records/s | 12.4, 11.1, 9.5 ms | 2.1, 1.8, 3.2 ms |

The failed read-back that `batched` had once at 9d92e3e5 did not recur in these six runs of the new code. Its cause is unknown.
