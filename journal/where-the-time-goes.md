# Where the time of the main job goes

Measured before any speed work of this round, to choose it. Repeat it after each big change.

**Method.** `benchmarks/phases.py` on `14876c23`: 40,000 records/s of 1 KiB from 3,000 TLS connections, nine data nodes and five witnesses in three emulated sites, a window of 512 MiB, every record read back.
That is the main job's full size. The nodes are processes on one idle 32-vCPU guest with one disk, on which a 4 KiB `O_DSYNC` write takes 0.11 to 0.14 ms; the commit set and the generator have their own cores.
Ranges are of three runs. A phase's p50 and p99 are the medians of its 100 ms intervals. No separate machines were used: one machine already shows a gap of four times, and its cause.

| | Steady load | Retiring a standby | Adding one | The primary is killed |
|---|---|---|---|---|
| **Duration** | | 2.6-2.9 s | 2.6-3.0 s | longest wait 115-143 ms |
| **Limit** | | 0.4 s | 0.2 s | about 30 ms |
| How it was counted | | The rule needs 3 copies of 586 MiB read, at the disk's 5,000 MB/s for writes; reads were not timed | One window read and written at that rate | Three round trips of 10 ms to the nearest other site: votes, the epoch, the first commit |
| **Append, p50** | 0.87-0.93 ms | 3.3-3.8 | 0.97-1.06 | 11.6-11.9, afterwards |
| **Append, p99** | 1.5-1.6 ms | 5.5-6.2 | 1.8 | 14-17 |
| Limit of p50; p99 | 0.63-0.74; 1.3-1.6 | the same | the same | 10.7; 11.4 |
| How it was counted | A minimal replicated log with TLS and three flushes, after each run | | | That, plus the round trip of the remote stand-in |
| **Nodes done: half / 90% / last** | | 2.80 / 2.85 / 2.85 s; 2.64 throughout; 2.74 throughout | The source at 2.5-2.8 s | 0.07 / 0.08 / 0.08 s |
| What done means | | It has stopped reading its disk | The same | It follows the successor |
| Long tail | | under 0.05 s | none: one source does the work | under 0.01 s |
| **Primary, cores:** user; kernel; waiting for a core | 1.3-1.4; 2.3-2.4; 0.5 | 1.4-1.5; 2.3-2.5; 0.5 | 1.3-1.5; 2.3-2.4; 0.5 | not sampled |
| Primary: a flush is in progress | 87-88% of the time | 95% | 88-89% | |
| Primary: mean flush; mean commit | 0.32; 0.81 ms | 1.0; 2.9-3.2 | 0.36; 0.89 | |
| Synchronous standby: user; kernel; flushing | 0.3; 0.8; 94% | 0.4; 0.9; 98% | 0.3; 0.8; 95% | |
| Async standby: user; kernel; waiting for a core | 0.10; 0.09; 0.11 | 0.18; 0.19; 0.28 | 0.14; 0.11; 0.19 | |
| Read from the disk | 0 | 586 MiB by each commit-set node that was sampled, and 312-405 by the mean async standby | 82-93 MiB by the mean async standby | |
| **Why the last was last** | | All eight do the same work and end together | `west-1` is the only source | `west-2` or `west-4`: the longest link |

Kernel time is sending, receiving, submitting writes and polling. The committer and the pollers busy-poll, so the commit set's cores overstate its computing, and this method cannot tell sending from polling.
The waits can be told apart: the mean commit of 0.81 ms is 2.5 flushes, against the 1.5 of a batch that waits for the flush in progress and then for its own. The rest is the hop to the standbys and back, and the slowest of three disks. The client and its socket add about 0.1 ms.

Three runs of `a410d52f`, which has no speed work, alternated with these. Their steady p99 was 1.7 to 1.8 ms, and their retirements took 3.2 to 4.0 s with a p99 of 5.9 to 6.4. In one, the minimal log's p99 was 48 ms, and the failover's longest wait 241.

## Beyond the full size

One run of each build. Both saved less than was offered, lost nothing and refused nothing, so the backlog grew to 18 s.

| Offered | Saved, records/s | What was measured |
|---|---|---|
| 200,000 with a window of 512 MiB | 127,000 and 130,000 | The mean commit stayed at 1.8 to 2.0 ms, while the generator was up to 18 s late. So the queue is before the primary's clock starts, and the polling generator may be the limit: a closed loop reaches 243,000 to 280,000. |
| 120,000 with 2 GiB | 84,000 | Flushes took 3.3 to 5.5 ms without any change, and the primary read 228 to 298 MiB in 4 s, probably for standbys that had left its cache. The retirement took 15 to 17 s. The addition took 39 s, in which the primary read 7.9 GB; in the other run it outlasted the load. |

## What to do

1. **The retirement is the only phase that is over twice its limit in latency**, and the nodes wait for the disk: every member rereads its window, which triples the flush time. Give each less to do, by dividing the ranges among the holders outside the commit set.
2. **Reads of the primary's disk for other nodes do not yield enough** once a larger window and a higher rate meet. That is the hard case: it cost a third of the throughput. It has not been traced.
3. A failover takes four times its limit. The nodes follow the successor after 70 ms, and the clients need about 50 ms more.
4. An addition takes 13 times its limit, from one source, but delays no commit.
