# Earlier measurements

The [performance page](../docs/reference/performance.md) had collected the figures of more than thirty commits, so no reader could tell which still held. It now has those of one commit,
[measured together](release-measurements.md). This entry keeps the others with their methods. Each describes the build that it names, and "now" means that build.
Some of those commits were rebased afterwards, and are not in the repository.

Every figure has TLS on, full durability and default settings. Figures are the median (and range) of three rounds unless stated.

## Hardware and floor

Except in the [last section](#separate-machines), all processes and the load generator share a 32-vCPU KVM guest (AMD EPYC, 125 GiB,
Linux 6.18, Go 1.26.8) and its one ext4 virtio disk. The flush is so fast that the host probably caches it.

The floor is from the run [against the peers](#against-postgresql-nats-and-etcd).

| Floor | p50 | p99 |
|---|---|---|
| Slowest of three simultaneous 4 KiB flushes | 0.267 ms | 0.460 ms |
| Slowest of three simultaneous 64 KiB flushes | 0.301 ms | 0.487 ms |
| Loopback round trip | 0.044 ms | 0.172 ms |
| Bandwidth of three writers, in total | 5,680 MB/s | |

## Appends

`benchmarks/compare.py` at `54d2f7a`, with 5 s of warm-up and trials of 3 to 6 s, alternating with `9caaa5da337e`, with one load generator for both and every record read back. The host had other tenants,
and under 1% steal time. In earlier runs on that kind of host, a journal write took about 0.3 ms (p99 0.9). *Birchmoor's load* is 40,000 records/s from 3,000 connections, on 14 processes in three emulated sites,
while an async standby is retired and another added. With *separate cores*, the main site's nodes and the generator each have their own.

The *floor* is a minimal replicated log with TLS, checksums, three flushes and six async standbys, without a change of standbys. In the same rounds it had a p50 of 0.66 ms (0.65–0.82) and a p99 of 1.48 (1.48–1.61).
Its p99 with a client that sleeps was 2.54 (2.21–2.60), and its closed loop reached 358,000 records/s (317,000–366,000).

| Scenario | Measure | Now | `9caaa5da337e` | Target | Result |
|---|---|---|---|---|---|
| `polled`: Birchmoor's load, separate cores, `bench --poll` | p50 ms | 0.89 (0.78–1.03) | 1.48 (1.45–3.35) | 1.3 × the floor | **MISSED:** 1.35 × |
| | p99 | 2.1 (1.7–2.3) | 4.6 (4.1–285) | 1.3 × the floor | **MISSED:** 1.4 × |
| | Primary, cores | 3.8 (3.8–4.1) | 3.3 | 4 | met in two rounds |
| | Synchronous standby, cores | 1.1 | 0.5 | | |
| `polled-wal`: the same, WAL-shaped and skewed | p99 | 2.9 (2.8–3.2) | 4.6 (3.7–10.9) | 1.3 × the floor | **MISSED:** 1.9 × |
| `separate`: the same with a client that sleeps | p99 | 2.85 (2.55–4.25) | 4.6 (3.6–4.8) | 1.1 × that floor | **MISSED:** 1.12 × |
| `birchmoor`: all processes share the cores | p50 | 1.34 (1.29–1.51) | 2.08 (1.96–2.11) | | |
| | p99 | 4.5 (4.0–5.4) | 5.5 (5.1–5.6); `c337096ee795` with its own client: 4.7 (3.7–4.8) | 4.0 | **MISSED** |
| `bursty` | p99; p99.9 | 9.8 (6.9–18); 15 (10–26) | 29 (17–37); 41 (22–70) | half | **MISSED** in one round; on a quieter host both had a p99 of about 8 |
| `separate-single`: one client | p50 | 0.40 (0.40–0.44) | 0.58 (0.57–0.63) | 0.38 | **MISSED** |
| | Primary, cores | 1.3 | 3.0 | no more | met |
| `flush-1ms`: added to each flush | p99 | 6.2 (5.9–6.3) | 7.2 (7.0–7.3) | 3 flushes + 2 ms | **MISSED** |
| `flush-5ms` | p99 | 15.2 (14.7–15.7) | 27 (26–29) | the same | met |
| `two-cores` for each node | p99 | 28 (23–46) | 41 (16–48) | half | **MISSED** |
| `concurrent`: 3,000 connections, closed loop | records/s | 277,000 (274,000–286,000) | 281,000 (259,000–303,000) | 90% of the floor | **MISSED:** 77% |
| `batched` 1 KiB; a third round failed in its read-back | records/s | 724,000 and 764,000 | 783,000 and 807,000 | 1.5 × | **MISSED**, and 6% slower |

Most slow appends wait for a journal write on the disk that nine logs share. With a sleeping client, in bursts and with slow flushes, the primary took up to 4.6 cores.
Without polling (`busy_poll = false`) and without a change of standbys, p50 is 1.3 ms against 1.0, and the primary takes 2.8 cores and a synchronous standby 0.5.
[commit-path](commit-path.md) has each change's gain, and the stage that holds back each target.

| Measure | Figure | Target | Result |
|---|---|---|---|
| p99 of 100 B appends beside 64 writers of 16 MiB (`mixed`): one run at `20f9c03`, and four [earlier ones](bulk-throughput.md) | 41 to 62 ms | 100 ms | met |
| Eight readers of 16 MiB records, one run | 2,200 MB/s (`c337096ee795`: 690) | that of 512 KiB records: 2,300 | met within 5% |
| Rate at ten times the node's budgets (`httpapi.BenchmarkOverload`, `20f9c03`), 128 KiB and 1 MiB | 109% and 102% of the peak in one round, 52% and 45% in the other | 80% | **MISSED** in one round |
| A small append just after that overload | 51 to 89 ms | 1 s | met |

![Latency through a standby change and a failover](images/latency-over-time.png)

One round at `a657609`. After the failover a remote standby stands in, which adds its round trip until a local node returns. A local spare avoids that.
At `912dc14`, an async standby took 0.12 cores, all 14 [idle](idle-cpu.md) processes 0.16, and the primary 327 MiB at its peak (target 512).

### The demo

`epochlog demo` at `9fa6fbd`, alternating with `12a52cf4b6b3` on an otherwise idle machine, with a 64 KiB flush of 0.16 to 0.19 ms. The difference is what the fixes in the [changelog](../CHANGELOG.md) cost.

| Measure | `9fa6fbd` | `12a52cf4b6b3` |
|---|---|---|
| p50, ms | 1.53 (1.48–1.59) | 1.57 (1.56–1.69) |
| p99 | 5.9 (5.9–6.1) | 6.8 (5.1–7.0) |
| p99.9 | 11 (10–11) | 12 (9.3–19) |
| Longest wait during the standby changes | 19 (18–21) | 17 (14–17) |
| Longest wait in the failover | 102 (87–107) | 258 (221–268) |
| Retiring a standby and the 5 s after it, s | 7.9 (7.6–8.1) | 5.9 (5.9–5.9) |

A retirement takes longer because other members first verify their copies. These tables predate [the choice of fewer readers](retirement-readers.md), which has the current p99 of a retirement.

In those runs the guest's CPUs waited for the host for at most 13 s in all. **In a second series, on a busy host, the demo failed twice:**

| Build | CPUs waited for the host, s | Result |
|---|---|---|
| `9fa6fbd` | 62 | **MISSED:** an append waited 652 ms during the retirement |
| | 306 | passed, with a failover of 4.0 s |
| | 858 | **MISSED:** the new standby did not catch up within the demo's timeout |
| `12a52cf4b6b3` | 37, 95 and 217 | passed, with waits of up to 157 ms and a failover of up to 1.2 s |

### The longest wait during a standby change

`benchmarks/pauses.py` at `60091fb`: 20 runs that replace an async standby at Birchmoor's load, alternating with 20 that do not. Nothing else ran in the guest, but its host took 16% of the busy time. No run had a failover.

| Runs | Longest wait of each, ms | Limit of 200 ms |
|---|---|---|
| With a replacement | 69, 64, 31, 79, 55, 34, 47, **1,720**, 103, 38, 87, 38, 40, 55, 87, 76, 102, 60, 94, 64 | **MISSED** in one |
| Without | 84, 38, 69, 31, 77, 38, **238**, 87, 77, 58, 75, 67, 82, 44, 140, **241**, 42, 65, 140, 53 | **MISSED** in two |

A wait counts from an append's scheduled time, and in those three runs the generator itself was up to 1,680, 55 and 227 ms late. No flush of the disk probe took over 19 ms. The waits have not been traced.
In three runs, the one of 1,720 ms among them, the replacement outlasted the 20 s of load, so its end was not measured.

### The cost of polling

`compare.py --seconds 3 polling=BINARY sleeping=BINARY,busy_poll=false`, with three nodes and the generator on 8 noisy cores and a flush of 0.12 ms. [polling-bound](polling-bound.md) has the runs.
At 10,000 records/s, sleeping has a p50 / p99 of 0.85 / 2.2 ms against 0.76 / 3.4. The primary takes 1.35 cores against 2.2, and a synchronous standby 0.44 against 1.0.
An idle primary takes 0.10 cores and a standby 0.05 in either mode, which **misses** the 0.05 and 0.01 of `9caaa5da337e`.

Latency within 10% of sleeping is **MISSED** under a CPU quota, with a p99 of 23 ms against 1.5, and on a half-loaded machine (one run each at `5b08b33`). Set `busy_poll = false` there.

## Many logs

`benchmarks/estate.py --rate 20000 --duration 12` at `03428e17`: 3,000 logs with five replicas and `sync_sites = 2`, on twelve nodes and five witnesses that share one 32-vCPU guest and its disk.
1,200 logs are active, at 20 MB/s in all, a tenth of the target's rate. The machine [saturates between 50 and 100 MB/s](estate-throughput.md). Every record was read back.
A range is of three runs, and any other figure is of one. In two of the runs, the guest's CPUs waited for the host for about a minute in all. The flush was not timed; it takes 0.1 to 0.3 ms on such guests.

| Measure | Result | Target | |
|---|---|---|---|
| Creating 3,000 logs | 8.3 to 9.2 s | 10 s | met |
| An idle replica | 68 KiB of memory, 12 KiB of disk, no open file | 100 KiB, 64 KiB, none | met |
| An idle node | 0.12 cores | 0.05 | missed |
| `status`; `check`; `log list` | 386; 402; 185 ms | 500 ms | met |
| Every log is writable after a cold start | 8.2 s | 5 s | missed |
| p99 of the busy logs; of the quiet ones | 49 to 193 ms; 42 to 163 ms | 6 ms | missed |
| Longest wait without a fault | 124 to 370 ms | 200 ms | missed once |
| A node is killed: longest wait of its logs; of the others | 853; 529 ms | 500; 200 ms | missed |
| A node freezes | 2,480; 342 ms | 2,500; 200 ms | met; missed |
| A site is killed; freezes | 1,458; 3,696 ms | 3,000 ms | met; missed |
| That site returns | 516; 844 ms | 200 ms | missed |
| A node is replaced, for the 12 s of the load | 167 ms, no failover | 200 ms, none | met so far; the change outlasted the load |

A rolling restart has not been timed at this size.

## Against PostgreSQL, NATS and etcd

PostgreSQL 18.6, NATS 2.15.3 and etcd 3.7.4, with three replicas each, as [benchmarks/README.md](../benchmarks/README.md) describes: three alternating rounds, with trials of 2 s and every record read back.
**Servers and generator share 8 cores** of a noisy virtual machine. The slowest of three 4 KiB flushes took 0.24 to 0.46 ms. The build is `5b08b33` with the first [polling bound](polling-bound.md).
[An earlier run on 32 cores](peers.md#on-32-cores) gave epochlog two to three times these rates, and most peers about the same.

| System | One client, p50 ms | 3,000 writers, records/s | Batched 1 KiB, records/s | Batched 100 B, million/s |
|---|---|---|---|---|
| **epochlog**, up to 16 connections | 0.45 (0.43–0.95) | 279,000 (141,000–303,000) | 390,000 (365,000–448,000) | 4.26 (2.62–4.34) |
| **epochlog**, a connection for each writer | | 82,800 (59,100–88,100) | | |
| PostgreSQL | 1.09 (0.90–1.18) | 17,900 (15,700–20,000) | 336,000 (309,000–342,000) | 1.90 (1.81–2.05) |
| NATS | 1.53 (1.38–1.71) | 42,500 (42,300–45,200) | 77,000 (73,500–95,200) | 0.140 (0.123–0.156) |
| etcd | 1.16 (1.05–1.37) | 29,100 (28,800–29,500) | 70,300 (68,200–79,900) | 0.148 (0.087–0.149) |
| NATS without fsync (not durable) | 0.59 (0.44–0.68) | 119,000 (114,000–131,000) | | |
| PostgreSQL, a batch packed in one message | | | 435,000 (411,000–447,000) | 4.03 (3.13–4.04) |
| NATS, packed | | | 131,000 (115,000–145,000) | 1.32 (1.07–1.39) |
| etcd, packed | | | 110,000 (109,000–129,000) | 1.01 (0.80–1.04) |

| Measure | Target | On 8 cores | On 32, at `537ed29` |
|---|---|---|---|
| One client | 1.5 × (flush + two round trips) | met: 0.45 against 0.60 ms | **MISSED** |
| One client | half the best durable peer's latency | met: 0.42 × | **MISSED:** 0.52 × |
| 3,000 writers on 16 connections | 10 × NATS with fsync | **MISSED:** 6.6 × | not measured |
| 3,000 connections | 10 × the best durable peer | **MISSED:** 1.9 × | **MISSED:** 5.5 × |
| 3,000 connections | ahead of NATS without fsync | **MISSED:** 0.7 × | met: 2.0 × |
| Batched 1 KiB | 80% of the disk over three copies | **MISSED:** 29% | **MISSED:** 43% |
| Batched 1 KiB | 2 × the best batched peer | **MISSED:** 1.2 × | met: 2.06 × |
| Batched 100 B | 2 × the best batched peer; 2 million records/s | met: 2.2 × | met: 3.5 × |
| Batched 1 KiB | 2 × the best packed peer | **MISSED:** 0.9 × | 2.00 ×, **MISSED** in two rounds |
| Batched 100 B | 2 × the best packed peer | **MISSED:** 1.1 × | **MISSED:** 1.95 × |
| 400,000 records/s, 400 MB/s | where the hardware allows | 390,000 | met by batched writers on three nodes; not shown with nine |

![p50 and p99 latency against load](images/latency-by-load.png)

Single 1 KiB appends in an open loop; medians of three rounds at `a657609`. At 40,000 records/s, epochlog's p50 / p99 is 1.5 / 2.7 ms, and
every durable peer's is over a second.

## Time to recover

`epochlog faults recovery --trials 10` at `912dc14`, at Birchmoor's load, with a 64 KiB flush of 0.19 ms: median / worst, in ms. The figure is the
longest that any one of the 3,000 connections went from its oldest unanswered append to its next saved one.

| Event | To the next saved append | Target | Result |
|---|---|---|---|
| None | 9 / 13 | | |
| Async standby added | 13 / 29 | 25 beyond none | met |
| Async standby removed | 10 / 13 | 25 beyond none | met |
| Async standby paused, or killed (20 trials at `21e1f3e`) | 12 / 20, 14 / 36 | 25 beyond none | met |
| Synchronous standby killed | 50 / 95 | 200 | met |

The same with `--trials 20` at `1c0583a`, with a 4 KiB flush of 0.13 ms. A local spare means `--topology benchmarks/local-spare.toml`. [failover-time](failover-time.md) has every trial.

| Event | To the next saved append | Target | Result |
|---|---|---|---|
| Synchronous standby frozen, local spare | 43 / 47 | 60 | met |
| The same without one (15 trials at `e17d466`) | 53 / 60 | 100 | met |
| Primary killed | 112 / 198 | 100 | **MISSED** |
| The same with a local spare, and a kill every 2.5 s | 145 / 255 | 100 | **MISSED** |
| Primary frozen, local spare | 2,131 / 2,208; with the backlog 2,190 / 2,304 | 2,100 and 2,250 | **MISSED**, except for the backlog's median |
| Planned switchover, while the guest's CPUs waited for the host 15% of the time | 44 / 65 | 25 / 44 | **MISSED** |

On separate virtual machines at `bbcc702`: one of 4 cores for each of four main nodes, one for a site 10 ms away, and one for the client and two witnesses. The load is 8,000 records/s from 300 connections,
and a 4 KiB flush takes 0.12 to 0.25 ms. Their network is a tunnel whose speed varies: just before an event, the p99 was 6 to 83 ms.

| Event | Trials | To the next saved append | Target | Result |
|---|---|---|---|---|
| Synchronous standby frozen | 19 | 52 / 608 | 60 | **MISSED** in six trials; two waited for `sync_timeout` |
| All that it sends is dropped | 9 | 49 / 79 | 60 | **MISSED** in one |
| Its flushes are 20, 100 or 400 ms slower | 20 | 57 / 240 | replaced in 1 s | 15 within 0.5 s; **MISSED** in five, which stayed for the fault's 2 s |
| Its link is 20 ms slower | 7 | 44 / 101 | replaced in 1 s | five within 0.9 s; **MISSED** in two |
| It loses 5% of what it sends | 2 | 21 / 21 | replaced in 1 s | **not replaced** in 3 s, but the p99 stayed normal |
| Primary killed | 20 | 91 / 238 | 100 | **MISSED** in seven |
| Primary frozen | 20 | 2,112 / 2,175; with the backlog 2,207 / 2,514 | 2,100 and 2,250 | **MISSED**, except for the backlog's median |
| All that the primary sends is dropped | 9 | 2,088 / 2,114; 2,146 / 2,251 | the same | met by the medians only |
| Planned switchover | 39 | 36 / 275 | 25 / 44 | **MISSED** |

- These times need spare CPU and a disk that others do not stall. [The soak](independent-check.md), with nine nodes on one disk, had one wait of 294 ms. A flush waits while the file system frees blocks, so nodes and `dev` delete gradually, and `rm` does not.
- **No needless swap** (met): none in 30 minutes of `bench --rate 2000 --connections 100 --bursty` beside 519 records of 16 MiB, at `bbcc702`, with 14 processes on 4 cores and a flush of 0.14 ms.
- **Flapping** (met, one run): on that cluster, a synchronous standby that was frozen for 1.2 s in every 5 left the commit set at the first freeze, which cost 55 ms, and stayed out for the 10 minutes.
- **No false failover** (met): `epochlog faults churn` at `64d58b4`, on an overloaded machine with a flush of 0.26 ms, made 1,000 async changes in 498 s
  with witnesses up to 75 epochs behind. All 19,983,313 records were read back.

## Connections, fan-out and readers

`epochlog bench` against `epochlog dev up --direct-local`, alternating, at `d296899` unless stated. A flush takes about 0.3 ms.

| Measure | Figure | Target | Result |
|---|---|---|---|
| Logs in a cluster | [500 are near their targets on 12 nodes, and 3,000 far from them](many-logs-at-scale.md); every other figure on this page is for one log | 3,000, on 12 and on 100 data nodes | **MISSED** |
| 30,000 connections | the hard limit of 20,000 open files allowed 18,000 | | **not measured** |
| p99 at Birchmoor's rate, 18,000 connections against 3,000 | 4.6–7.3 ms against 4.1–4.8: 1.1 to 1.5 × | 2 × | met at 18,000 |
| Primary's memory for each further connection | 19 to 20 KiB | 48 KiB | met |
| p99 at 4,000 records/s, 64 async standbys against 6, all on one disk | 6.4–8.4 ms against 2.3–2.4 | 1.5 × | **MISSED** here; met on [separate machines](#separate-machines) |
| 1,000 tail readers (`bench tail`), p99 at 100 and 1,000 records/s; 24 cores, `60b9590` | 14–17 ms and 9–10 ms | 20 ms | met; **MISSED** on 8 cores at the higher rate, with 26–34 ms |
| Cold `read` of 2 GB from a quiet primary, `912dc14` | 762–777 MB/s | 80% | **MISSED:** one TLS connection |

[tail-readers](tail-readers.md) and [seeding](seeding.md) have the methods.

## Joining and catching up

A virtual machine of 3 to 6 cores for each node, at `0dd94f8` and `1c0583a`, with a window of 2 GB and a mean flush of 0.3 ms. The load is 40,000 records/s of 1 KiB in batches of 16. The *link* is plain TCP on
eight connections, through a tunnel whose speed varies between runs. [one-fetcher](one-fetcher.md) has every run, and `benchmarks/join.py` runs these scenarios on one machine.

| Measure | Figure | Target | Result |
|---|---|---|---|
| From the process's start until current, with a peer in a site 40 ms away | 0.4 to 1.4 s in five runs | 2 s | met |
| The same with over 163,840 small segments, as in 10 TiB, without load | 0.36 to 0.39 s | 2 s | met |
| Backfill from that peer, new log included | 166, 189 and 255 MB/s; no history from the primary's site | 80% of the link | **MISSED** in two runs: 65, 75 and 90% |
| A standby paused for 15 or 25 s, six runs | 142 to 198 MB/s | the same | **MISSED:** 50 to 89% |
| Three nodes in a new site, 40 ms away at 100 MB/s, without load; one earlier run | 88 MB/s; the history crosses once | 80%, once | met |
| The same at 150 ms, two runs | 72 and 74 MB/s from the start, and 82 once current; once | 80%, once | met: 83% of the link's 86 to 89 |
| The same under load, two runs | the site falls 10 to 14 s behind | 80% | **MISSED** |
| Commit p99 during six joins and catch-ups, against the 6 s before | 1.0 × (0.8–1.4); 1.3 × against the whole run | 1.1 × | **MISSED** in two |

## A full interface or disk

`benchmarks/contention.py`, at 40,000 incompressible records/s, with a `tbf` queue on each node of the main site. Each trial of 3 s follows a control without the event. Figures are the median / worst of 20 trials.
Unless stated, they are from `795ac29`, with 300 connections and batches of 4, on a virtual machine of 8 cores with one disk and a 64 KiB flush of 0.13 to 0.19 ms.
Its host stalls at times: single controls waited up to 74 ms. [headroom](headroom.md) has the other runs.

| Event | Measure | Figure | Target | Result |
|---|---|---|---|---|
| The interface carries 4 of 8 copies: `ee5d9c8`, 32 quiet cores, 3,000 connections, 24 trials of 2 s | p99 against no async standbys | 1.11 / 2.19 ×; 5.7 / 8.2 ms | 1.5 × | met by the median; **MISSED** in 7 trials. The controls had 2.7 to 7.9 ms |
| | Interface used | 89 / 80% | 85% | met; **MISSED** in 2 trials |
| It carries 6 | Both sites caught up after 9 s | 12 trials; 9 at `ee5d9c8` | all | **MISSED:** one site keeps up on three direct copies, which leaves too little for the other's relay |
| A site returns, full interface | Longest wait beyond the control | 0 / 13 ms | 25 ms | met |
| A standby joins, full interface | | 10 / 20 ms | 25 ms | met |
| A cold reader, full interface | | 3 / 14 ms | 25 ms | met |
| A standby joins, emulated disks of 120 MB/s | | 7 / 54 ms | 25 ms | **MISSED** in 2 trials; in 2 others the control was that much worse |
| Cold readers, the same disks | | 2 / 115 ms | 25 ms | **MISSED** in 2 trials |
| A window shrinks from 600 to 64 MiB | | 1 / 7 ms | | |
| A burst on a disk and cores that six async standbys share | | 6 / 53 ms | they lag instead | they lag by 525 MiB, but the rate is 64% of that without them |
| Nothing is short, `ee5d9c8` | Median p50 and p99, against a build whose schedulers ignore commits | 0.81 and 3.2 ms, against 0.83 and 3.7 | at most 5% worse | met, within the noise |

On six separate virtual machines, at 15,000 records/s, with the primary's link capped and a flush of 0.17 ms. Their tunnelled network varies between runs.

| Event | Figure | Target | Result |
|---|---|---|---|
| Six paused standbys return to room for 4 copies, `795ac29` | p99 1.02 / 2.47 ×; longest wait 1 / 36 ms beyond the control | 1.5 ×, 25 ms | met; **MISSED** in 2 trials of 20 |
| | 72 / 63% of the link used in the first 2.5 s | 85% | **MISSED** |
| Room for 4 copies, one run of 16 s at `ee5d9c8` | 88% used, p99 18 ms; earlier controls had 10 to 37 | 85% | met |
| Room for 6, the same | relays took over, and both sites caught up within 6 s | | met |

## PostgreSQL's WAL

`go test ./test/postgres -run TestPgbenchComparison -v -pgbench 2s -pgbench-rounds 7 -pgbench-clients 32,1,16,64`, PostgreSQL 18.6, with the build and the kind of machine of the [peers' run](#against-postgresql-nats-and-etcd)
and a flush of 0.11 to 0.15 ms. The last two columns are three rounds with `-pgbench-replicas 6`. Transactions/s:

| Clients | Two native standbys | `postgres attach` | The same, `busy_poll = false` | Native, six replicas | `attach`, six replicas |
|---|---|---|---|---|---|
| 32, from a cold start | 3,556 (2,277–3,680) | 3,494 (2,057–4,140) | 3,213 (1,780–3,779) | 2,670 (1,936–2,871) | 2,225 (1,945–2,436) |
| 1 | 454 (402–482) | 438 (285–511) | 396 (313–544) | 520 (511–532) | 541 (507–602) |
| 16 | 3,156 (2,600–4,052) | 3,734 (2,624–4,277) | 3,558 (2,020–3,864) | 2,641 (2,390–2,655) | 2,868 (2,660–2,905) |
| 64 | 3,469 (1,763–4,554) | 3,764 (3,418–4,234) | 3,884 (1,176–3,973) | 2,985 (2,823–3,046) | 2,954 (2,867–3,046) |

| Measure | Target | Result |
|---|---|---|
| pgbench with 1, 16 and 64 clients | equal to native | 96% (**MISSED**), 118% and 109%; two other runs gave 103, 111 and 95%, and 90, 114 and 119%. The ranges overlap |
| With six replicas | faster than native | 104%, 109% and 99% (**MISSED**); 83% cold |
| Bytes that the database's host sends, with six replicas | a quarter of native | met: 9 to 13%, with the log's primary on that host |
| Longest COMMIT when a receiver or the log's primary is killed (`TestCommitPause`, `ddf2fec`) | 300 ms | met: 17 to 35 ms. A frozen primary costs `failure_timeout` and 70 ms |

[postgres-attach](postgres-attach.md) has the rounds, and earlier runs with `postgres receive` and on separate machines.

Reading WAL faster than PostgreSQL replays it is met. `TestRestoreComparison -restore-transactions 64000` at `f7826d2`, 24 or 25 segments, in seconds:

| Source | Reading alone | Redo | Start to writable |
|---|---|---|---|
| Local files, linked: replay alone | | 1.23 (1.19–1.26) | 1.94 (1.88–1.95) |
| A local standby | 0.57 (0.57–0.62) | 1.60 (1.49–1.63) | 2.44 (2.40–2.46) |
| A standby 40 ms away | 0.91 (0.89–0.95) | 1.83 (1.81–1.92) | 3.56 (3.54–3.61) |

### Reporting replicas

`TestVisibilityComparison -visibility 3s`, three rounds at `5b08b33`, PostgreSQL 18.6, two replicas. All nodes and databases share 8 cores and one disk with a flush of 0.12 ms.
The figure is the p99 from a `COMMIT`'s return until a query on the replica shows it, in ms. The target is the link's one-way delay + 25 ms.

| WAL | Native standby, no link | 5 ms away (target 30) | 20 ms away (target 45) |
|---|---|---|---|
| Idle | 1.5, 1.5, 1.4 | 8, 8, 8 | 23, 23, 23 |
| 40 MB/s offered, 36 to 38 reached | 52, 55, 55 | 136, 64, 64 | 373, 84, 84 |
| The same with `wal_init_zero = off` on the replicas | 3, 3, 5 | 158, 25, 47 | 93, 36, 48 |

The target is met when idle, and **MISSED** under load, most of all in a cluster's first seconds of load. [postgres-serve](postgres-serve.md) has worse runs.
On separate virtual machines at `f45ee86`, the p99 is 21 to 27 ms and 35 to 41 ms when idle. Under load, which reached only 22 to 26 MB/s, it is **MISSED** by more: 148 to 534 ms with two replicas and up to 7.8 s with six, against 70 to 101 ms for a native standby.

## HTTP, storage and commands

At `3f5295a`, with a 64 KiB flush of about 0.2 ms.

| Measure | Figure | Target | Result |
|---|---|---|---|
| Batched HTTP at 1 KiB, binary and JSON | 91% and 79% of 596,000 native records/s | 50% | met |
| The same at 100 B | 79% and 70% of 2.49 million | 50% | met |
| Opening 10 TB by segment count (160,000) | 0.29 s, 7.2 MiB | 2 s, flat memory | met |
| Cold seek, in a log of 1 GiB | p50 0.33 ms, p99 0.65 ms | 5 ms | met; not measured at 10 TB |

The commands are `go test ./test/httpapi -run '^$' -bench BatchedAppends -benchtime 1x` and `go test ./internal/storage/wal -run '^$' -bench 'Open|Cold'`.
The following are wall times of three runs at `d296899`, on `epochlog dev up --direct-local --history-bytes 4GiB`.

| Command | A few records | 900,000 records of 1 KiB |
|---|---|---|
| `append` | 19–21 ms | 0.95–1.37 s for each 300,000 |
| `read` | 17–19 ms | 1.07–1.14 s |
| `verify`, nine replicas | 33–40 ms | 2.0–2.2 s |
| `dev kill`, `dev start` and a read from that node | 139–143 ms | 256–257 ms |
| `status` | 26–31 ms; 110–137 ms with 64 standbys up to 45 ms away | |

## The archive

`benchmarks/archive.py`, with three nodes on one disk (4 KiB flush: 0.08 to 0.15 ms), so a synchronous standby uploads. SeaweedFS keeps its data in memory.
The first three rows are at `4f18425`, with it on 8 of the machine's 32 cores. In the others it has a machine of its own, 20 ms away, and its bandwidth is that of 16 bare parallel reads.
Those are at `2c25af6`, except for the idle log (`5ff443f`, no delay). Each figure is one run. [The journal](archive.md#rates) has every sample.

| Measure | Figures | Target | Result |
|---|---|---|---|
| Commit p50 at 40 MB/s, against no archive | 1.00, 1.03 and 0.91 × | 1.05 × | met |
| Commit p99 | 1.59, 1.10 and 1.08 × | 1.05 × | **MISSED** |
| Writes of 400 MB/s for 6 s | 1.7 to 1.9 GB behind, and archived within 2.5 s of their end | keeps up | **MISSED** |
| Writes of 10 MB/s on disks of 30 MB/s, after an outage of 15 s | caught up within 10 s, twice | catches up | met |
| One record in an idle log, with an `archive_interval` of 2 s | archived after 1.89 to 1.97 s, six times | the interval and one upload | met |
| One reader through a node | 323, 312 and 333 MB/s: 102, 95 and 98% | 80% of the store | met |
| `postgres restore-wal` through a node | 242, 222 and 227 MB/s: 62, 65 and 88% | 80% | **MISSED** |
| The same without a cluster | 212, 199 and 203 MB/s: 55, 59 and 79% | 80% | **MISSED** |

In the one finished run of three that offered 400 MB/s for 20 s (`81bfbd5`), the cluster saved 304 MB/s, and after 6 s the archive stayed within 211 MB of it.
A store in local memory is faster than one reader's connection, which carried 1.0 GB/s at `efce778`.

## Separate machines

One virtual machine for each process, with a 64 KiB flush of 0.14 to 0.17 ms and a local round trip of 2 ms. **Their tunnelled network is the bottleneck.**
At `fb4d4f6`, before the event loops, unless stated. [separate-machines](separate-machines.md) and [scale](scale.md) have the commands and every run.

| Measure | Figure | Target | Result |
|---|---|---|---|
| 40,000 single appends/s from 3,000 writers that share 1 to 4 connections, `5a317a2` | all read back; p50 9 to 32 ms, p99 21 to 205; 0.04 to 0.13 packets for each append, each way | carried | met |
| The same with a connection each, `5a317a2` | saturated at 36,000 to 38,600/s; p50 380 to 685 ms; 1.4 to 1.5 packets | | **not carried** by this network |
| 40,000 records/s in batches of 16, during standby changes | p99 36 to 46 ms; the primary takes 1.0 to 1.25 cores without changes | 2 × the floor | **MISSED** |
| Highest rate | 84,000 to 95,000 records/s; egress is 64 to 73% of `iperf3`'s | 400,000 | not reached; it would need about 27 Gbit/s |
| Seeding and cold reads, quiet primary | 158 to 251 MB/s, which fills the link | 80% of the link | met |
| p99 with 64 async standbys against 6, at 4,000 records/s | 1.03 to 1.40 × | 1.5 × | met |
| The same with `site_relay`, at 20,000 | 0.93 to 1.64 × | 1.5 × | **MISSED** in two rounds of three |
