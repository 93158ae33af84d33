# Many logs at scale

Many logs work. This entry has the first measurements of how they scale, to choose the next work.

**Method.** `benchmarks/estate.py --duration 12`: twelve nodes and five witnesses as processes on one 32-vCPU guest with one disk, whose flush took about 0.3 ms in other runs. 40% of the logs are active, and every record is read back.
One run each, so the figures show only orders of magnitude. The rates are far below the estate's 200 MB/s. In the last run the guest's CPUs waited for the host for 111 s in all.

| | Target | 500 logs at 10 MB/s, `72800fe9` | 3,000 logs, `72800fe9` | 3,000 logs at 20 MB/s, `29be4a26` |
|---|---|---|---|---|
| Creation, s | 10 | 2.4 | 16.7 | 16.6 |
| Busiest idle node, cores | 0.05 | 0.19 | 0.21 | 0.16 |
| Idle replica: memory, KiB | 100 | 221 | 162 | 171 |
| Idle replica: disk, KiB; open files | 64; 0 | 24; 0 | 24; 0 | 24; 0 |
| `status`; `check`; `log list`, ms | 500 | 152; 142; 82 | 759; 779; 242 | 838; 779; 235 |
| Cold start, s | 5 | 5.0 | not within about 180 | 26 |
| Saved, MB/s | as offered | 10.2 | | 16.3 |
| p99 of the busy logs; of the quiet ones, ms | 6 | 24; 25 | | 13,300; 3,000 |
| A node is killed: longest wait of affected logs; of others, ms | 500; 200 | 298; 134 | | 15,000; 10,300 |
| A node freezes, ms | 2,500; 200 | 2,329; 135 | | 14,800; 7,200 |
| A node is replaced: longest wait, ms; failovers | 200; 0 | 226; 0 | | 13,100; 0 |

No record was lost or changed. [The cold start](cold-start.md) lies between the two commits.

## What it shows

With 200 active logs the cluster is near its targets. With 1,200 it cannot carry 20 MB/s, so the waits under faults only repeat that backlog. That run was not profiled.
The likely costs are those that each active log still pays by itself:

1. A journal page, a write of its segment and a flush mark for each append. Entries of several logs should share a page, and segments be written in bulk.
2. A write to each peer for each log in each round, and a tick of each active replica, mostly in `maintainHistory`.
3. The health of a peer, its redials and its probation, which belong to the host.
4. The witnesses' leader, at about 150 appointments in 2 to 3 s.

The disk's free space is not shared out either: a log without `max_bytes` can stop the others.
10,000 logs on real processes, 100 nodes in the simulator, and a demo of the estate remain to be done.

## After the shared journal and the batched writes

[earlier-measurements](earlier-measurements.md#many-logs) has the figures of `03428e17`, and [the journal's](shared-journal.md), [the links'](estate-throughput.md) and [the witnesses'](control-plane-throughput.md) entries the work.

- All logs had stalled for 276 to 656 ms about 10 s after a load began, in four of four runs, and every log stored its segments after the same 10 s. The interval now depends on the log's ID.
  The longest waits in three later loads of 12 s were 124, 134 and 370 ms. That fits the guess, but the change was not timed by itself.
- With a window of 2 MiB, the benchmark's verifiers fell out of the busiest logs and ended the run. The first 99 logs now have 128 MiB.
- The rolling restart did not finish within the 210 s that its run had, of which the replacement before it took an unknown part.
