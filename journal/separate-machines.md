# Birchmoor's cluster on separate machines

## Problem

On one machine, nine logs share a disk, the network is loopback, and no power loss drops a write.
So the topology was run on separate virtual machines, to see what one machine hides and invents.

## The machines

Every process had a machine of its own: 8 cores for each main node (6 in the fault run), 2 for a remote
standby, 1 for a witness, and 8 for the load generator. All are AMD EPYC with 4 GiB a core and a virtio
disk. Delay was added between the sites. Two such clusters ran at once, on hosts that may be shared.

| Floor | Result | Command |
|---|---|---|
| 64 KiB flush, 5 machines | p50 0.14 to 0.17 ms, p99 0.26 to 1.03 | `fio --rw=write --bs=64k --direct=1 --sync=dsync`, on a written file |
| The same on the fault run's loop device | p50 0.32 to 0.57, p99 0.61 to 2.34 | |
| Disk bandwidth | write 1.8 to 4.1 GB/s, read 1.8 to 4.5 | `fio --bs=4M --direct=1` |
| Round trip in the main site | p50 1.7 to 2.2 ms, p99 3.6 to 5.2 | `sockperf pp --tcp --full-rtt -m 1024` |
| Round trip to east, west | p50 11.1, 40.7 ms | |
| One connection | 130 to 240 MB/s, or about 55 | `iperf3` |
| The primary's egress to its 8 standbys | 455 and 459 MB/s | 8 `iperf3` at once |
| Egress to 12 machines | 851 MB/s | |

The flush is so fast that the hosts probably cache it. **The network is the bottleneck of every figure here.**
Each machine's packets pass through a tunnel that runs on one of its cores, with an MTU of 60,000 bytes. That core
was 55% busy at 2,000 appends/s, 81% at 20,000 and 96% at 40,000. A commit needs two round trips and a flush, so
the floor of its median is about 4 ms.

The machines fell into two groups, with about 200 MB/s inside a group and 55 between them. The first main site
straddled both, and saved 36,700 of 40,000 records/s. All later main sites were picked from one group. The 455 MB/s
was measured on the first; with 12 peers, the second's tunnel was the limit. CUBIC and BBR gave the same bandwidth.

## Deployment

`packaging/build`, `dpkg --install`, `init`, the bundles, `standby add` and the first `append` worked as
docs/operating/deployment.md says. The machines have no systemd, so `install` copied the bundle and then failed with a clear
message, and the processes were started as that page describes for such hosts. The units were not run.

One thing was missing from the page: the network that a primary needs. It sends every standby its own copy.

## Latency and throughput

Commit `fb4d4f6`, a fresh cluster for each of three rounds, 8 s a run after 2 s of warmup, p50/p99 in ms.

| `epochlog bench` | Three rounds | Primary's egress, tunnel core |
|---|---|---|
| `--rate 10000 --connections 3000`, read back | 4.3/12.0, 7.6/20.3, 10.2/25.5 | 88 to 106 MB/s, 81 to 89% |
| `--rate 40000 --connections 3000` | **saturated:** 478/847, 471/777, 468/894, at 38,900 to 39,900 records/s | 315, 99% |
| The same with `--batch 16` | 6.3/23.8, 9.0/78.4, 17.4/71.4 | 333, 74 to 83% |
| With `--batch 16`, during a removal, an addition and seeding | 10.2/43.8, 9.6/46.1, 11.5/35.6; longest wait 62, 70, 53 | 344, 81 to 86% |
| `--connections 4 --depth 16 --batch 64` | 85,500, 84,300, 95,300 records/s | 548 to 620, 95 to 98% |

**This network cannot carry 40,000 separate appends a second** together with eight copies of the log: the tunnel's core
is full while the primary uses 1.5 of the other seven. With `site_relay`, at `45d06a9`, it could not either (983/1,562), so
packets are the limit, not bytes. The runs with and without a change differ by less than the runs without one differ among
themselves, so they support no ratio. No change caused a failover or a refusal. Only the first row was read back, because a
reader is a ninth copy.

Earlier, at `45d06a9`: 1,000/s gave 6.1/14.2, 10,000/s gave 8.5/19.8 and 6.1/13.5, and 20,000/s gave 13.0/28.5. At 40,000/s,
`--batch 4` gave 28/105 and `--batch 16` gave 9.0/21.9.

The highest rate is 88 to 98 MB/s of log. The egress that goes with it is 64 to 73% of the 851 MB/s that `iperf3` got, with the
same core full in both, and about 5% of the disk. The remote standbys fell behind in those runs, so with all eight keeping up it
is at most about 70,000 records/s. One run of 14 s at 50,000 gave 5.5/11.0.

| Cores | 40,000 appends/s | 40,000 records/s in 16s | Highest rate | Memory |
|---|---|---|---|---|
| Primary | 1.41 to 1.59 | 1.01 to 1.25 | 1.11 to 1.25 | 150 to 280 MiB |
| Synchronous standby | 0.20 to 0.27 | 0.54 to 0.70 | 0.43 to 0.58 | 120 to 220 MiB |
| Asynchronous standby | 0.15 | 0.17 to 0.20 | 0.28 to 0.32 | 120 to 130 MiB |
| Witness | 0.02 | 0.02 | 0.02 | 22 MiB |

A synchronous standby misses its target of 0.3 cores when it is not saturated: it flushes whenever it can, and these flushes are
short. For the same reason, probably, the primary already takes 0.8 cores at 2,000 records/s. Neither was profiled here.

**What 400,000 records/s would need**, by extrapolation. At the highest rate the primary spent 13 to 14 µs on each record, with
its six to seven copies, and an asynchronous standby 3 to 4 µs. So batched writers need at most 5 to 6 cores on the primary and about
1.5 on a standby, a disk that sustains 420 MB/s, and 27 Gbit/s of egress for eight standbys (13 with `site_relay`). Single appends cost
35 to 41 µs each, or about 16 cores. These costs include fixed ones, and leave out the network's own.

## Thirty minutes of faults

`epochlog faults observe --duration 30m --rate 40000 --connections 3000`, at commit `0bfa871`, with a 2 GiB history
window on 8 GiB volumes. **No promise was violated, and the cluster recovered from every fault without help.**

| Fault | Count |
|---|---|
| Power loss of one machine: primaries, synchronous and asynchronous standbys, witnesses | 22 |
| Power loss of the main site, of a remote site, of all 14 machines | 6, 3, 8 |
| Primary killed, primary frozen | 4, 2 |
| Other freezes, of a node or a whole site | 5 |
| Partitions, two of them one-way | 8 |
| Emptied disks: an asynchronous standby, a main node, a witness | 3 |
| Standby removed and added again | 4 |
| Switchovers | 6 |

Many overlapped: a power loss during recovery from the last one, during seeding, during a removal, or behind a
partition so that no connection was reset. Three witnesses were down at once. `site_relay` was on for about five minutes.

There were 37 failovers and 133 epochs. 34,434,428 appends were saved, 15,806 refused, and 232,572 left unknown by
the writers that use short timeouts. Readers checked 416 million records, none of which was released unread.
`epochlog verify` then found the nine replicas identical. The history names two resyncs, which are the two emptied
data disks. A 200 s trial before it, at `dc5e236`, with 4 failovers, passed too.

What this run does not show:

- **The full rate.** The harness also follows every node, and the network carried 39.7 million records: 22,000 a
  second on average, and 23,400 in the median 10 s. The slowest 10 s had 6,100.
- **Torn log writes.** These power losses drop buffered writes, but keep completed direct ones and never tear a block.
  The log uses direct writes, so a missing flush of it would go unnoticed here. The storage tests and the simulator cover that.
- **Promise 4**, which `observe` cannot check, and the commits after `0bfa871`.

At least twice the primary ended up in the east: the main site failed or was cut off while a remote standby stood in. The new
primary then prefers its own site, and stays there until an operator switches back. On 2 cores it saved
11,000 to 17,000 records/s. A local spare would make this rarer.

### Five more minutes, which failed

The same command ran for 5 minutes at `a66bc06`, whose harness also appends and reads over HTTP. It had seven power losses (the primary
twice, the main site twice, the east once, everything twice), a kill, a freeze, a partition and a standby change: 8 failovers, 5,188,176
saved appends and 76 million records read.

**It reported one violation:** "the cluster did not recover: witness-2 does not vote". That witness's virtual machine had disappeared at about the
last power loss, so nothing was there to restart, and the harness was right to complain. We could not examine it. The other witnesses had peaked
at 23 MiB, so we do not think that epochlog exhausted it; the other cluster lost a witness's machine in the same way. No check of the data failed, and
`verify` found nine identical replicas, but the harness skipped its final read of every log. The run was not repeated, so **it is not a pass**.

### A client's file descriptors

Twice in each of the two runs, the harness logged "too many open files", at a limit of 20,000 with 3,000 clients in one process. The times match a frozen or
cut-off primary in the second run. We did not identify the cause in the first. Each client probably dials many nodes at once while it
searches. Every client recovered, but an application with thousands of clones can run out of descriptors during a failover. [client-failover](client-failover.md#bounding-the-connections) has the later fix.
