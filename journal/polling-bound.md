# When a node must not poll

## Problem

A poller paused only after its empty polls had lost 15% of 200 ms. A CPU quota stalls a node for less than that, and not only during polls.
`compare.py --seconds 3` at `5b08b33`, three nodes and the generator on a noisy virtual machine of 8 cores, with a flush of 0.09 to 0.15 ms. One run each, p50 / p99 in ms:

| Scenario | Polling | `busy_poll = false` |
|---|---|---|
| `quota` | 2.8 / 24 | 1.6 / 6.9 |
| `shared-quota` | 0.72 / 23 | 0.80 / 1.5 |
| `half-loaded` | 4.5 / 17 | 1.4 / 11 |
| `overloaded` | 3.7 / 16 | 4.2 / 15 |

At 1,000 records/s a synchronous standby took 0.93 cores, against 0.58 at `9caaa5da337e`, because one short wait was enough to make it poll through the next.

## First version: ask the kernel

Twice a second the node reads its cores' idle time, and `nr_throttled` of its control group and that group's ancestors. It stops polling below one idle core and resumes at two.
Throttling stops it for 30 s or more. A poller polls only while its waits average under 0.5 ms. Three alternating runs:

| Scenario | p50 | p50, sleeping | p99 | p99, sleeping |
|---|---|---|---|---|
| `quota` | 8.4, 4.3, 3.5 | 4.4, 2.3, 1.6 | 40, 18, 30 | 15, 11, 7.4 |
| `shared-quota` | 0.93, 1.50, 0.90 | 1.04, 0.97, 0.87 | 2.1, 7.9, 2.2 | 4.2, 2.7, 2.8 |
| `half-loaded` | 1.2, 1.9, 1.4 | 1.5, 5.8, 1.5 | 5.9, 8.6, 6.5 | 7.0, 28, 8.7 |
| `overloaded` | 5.3, 4.9, 5.8 | 4.0, 5.5, 6.0 | 18, 19, 76 | 15, 66, 26 |
| `moderate-two-cores` | 0.75, 0.83, 0.76 | 0.88, 0.86, 0.81 | 1.5, 2.8, 1.5 | 3.5, 2.8, 1.5 |
| `moderate`, which still polls | 0.76, 0.78, 0.62 | 0.85, 0.93, 0.83 | 3.4, 14, 2.1 | 1.7, 4.8, 2.2 |

**Wrong guess:** that the two thresholds need no backoff. In `quota` the machine is nearly full, and the standbys took 0.6 to 0.8 cores against 0.4. Probably they stopped and resumed together.

## Second version: one backoff

A shortage of either kind that returns within 30 s lasts 30 s, doubling up to 4 minutes.

| Scenario | p50 | p50, sleeping | p99 | p99, sleeping |
|---|---|---|---|---|
| `quota` | 16, 4.9, 4.3 | 3.5, 6.3, 1.9 | 75, 25, 35 | 16, 35, 7.9 |
| `shared-quota` | 0.77, 0.92, 1.14 | 0.78, 1.01, 0.98 | 1.3, 3.1, 4.5 | 1.5, 5.0, 4.2 |

**`quota` is still missed.** The standbys polled in two runs, so oscillation was not the whole cause; perhaps over one core stayed idle. Neither version is in the product yet.

## Light load

Cores of the primary and of a synchronous standby, medians of three:

| Records/s | First version | `9caaa5da337e` |
|---|---|---|
| 1 | 0.10, 0.05 | 0.05, 0.01 |
| 100 | 0.26, 0.13 | 0.30, 0.09 |
| 1,000 | 1.00, 0.39 | 2.28, 0.77 |

**Wrong guess:** that polling causes the idle cost. Without it the nodes take 0.11 and 0.06. In `perf`, 54% of an idle standby is the Go runtime's `sysmon`, and the process makes 1,200 context switches a second.
The likely cause is that the committer sleeps in `epoll_pwait` and so keeps a processor for `sysmon` to retake. Not tried: parking an idle poller in Go's own network poller.
