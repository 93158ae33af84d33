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
| `demo --estate` | 86 | 10 | 0.13 |
| `estate.py`, without the rolling restart and the replacement | 198 | 16 | 0.12 |
| `faults recovery`: no event, async changes and switchover. My timeout ended it before the other events | 301 | 3 | 0.10 |
| The same: a killed primary or synchronous standby | 98 | 58 | 0.13 |
| The same: a frozen primary | 65 | 3 | 0.13 |
| The peers | 537 | 13 | 0.17 |
