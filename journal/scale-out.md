# Does throughput grow with the machines?

## The questions

One machine [saturates between 50 and 100 MB/s](estate-throughput.md) with twelve nodes on it: its 32 cores are full, and all nodes share a disk. It cannot show:

1. Whether 24 data nodes save at least 80% of four times what 6 save, and whether the links, the disks or the product limit them.
2. How long the loss of a machine stops 3,000 logs, and what the estate's p99 is, when each node has cores and a disk of its own.

The smallest cluster that answers them has 24 data nodes of 4 cores, 3 witnesses of 2, and a load generator of 4 cores for every two nodes. The run with 6 nodes comes first, on 12 machines.

## The machines

Virtual machines with AMD EPYC processors, on hosts that may be shared. Each one's packets pass through a tunnel on its own cores, with a round trip of about 2 ms. No delay was added.
The nodes were in three sites, with `sync_sites = 2`, so each log had five replicas and each commit three copies. The cluster was held for about 15 minutes, for 31 core-hours.

| Floor, on all nodes at once | 6 nodes | 24 nodes |
|---|---|---|
| `iperf3` to four peers, for each node | 290 to 442 MB/s, mean 360 | 155 to 507, mean 306 |
| `dd bs=4M oflag=direct,dsync` | 1.5 to 2.0 GB/s | 0.4 to 2.3 |
| The same with 64 KiB: a flush | 0.25 to 0.36 ms | 0.26 to 1.0 |

## Throughput

Each load generator ran `epochlog bench --log-prefix NAME --logs 8 --batch 64 --depth 24 --warmup 3s --duration 10s`, so there were four logs for each node. Every record of these runs was read back.

| Data nodes | Saved, MB/s | For each node |
|---|---|---|
| 6 | 375, 395 on one set of machines; 373, 367, 338 on three others | 62 |
| 24 | 1,346, 1,405, 1,496 | 59 |

The mean of 24 nodes is 96% of four times that of 6; the worst run against the best is 85%. **The links are the limit.** A node sent about 240 MB/s and received as much, which is three quarters of what `iperf3` got.
It took 1.4 cores, and the tunnel and the kernel 1.5 more. Its disk wrote at a sixth of its bandwidth. At that rate, five copies and the reader would need 300 MB/s on each link, so the asynchronous standbys fell behind: these are peaks, not rates to size by.
With a depth of 8, six nodes saved 314 MB/s.

**A wrong start.** Three runs on 24 nodes are discarded. I started them from a loop on each generator, the read-back of some outlasted its slot, and the generators then no longer overlapped: their sum was up to 2,700 MB/s.
In four of those 36 reports the reader had fallen out of the window of 128 MiB, and got `released`.

## The estate on twelve machines

3,000 logs, with `segment_bytes` of 1 MiB. Twelve generators each had 250 logs, 100 of them active with a Zipf exponent of 1.2, so the busiest log had less load than under one distribution for all. Each row is one run unless it says otherwise, and was read back. Ranges are over the generators.

| Measure | Result |
|---|---|
| Creation, by twelve commands at once | 4.7 s |
| Cold start, until every log is writable | 6.2 s |
| 20 MB/s, two runs | p50 18 to 50 ms, p99 128 to 330, longest wait 462 and 500 |
| 100 MB/s | p50 72 to 136, p99 290 to 1,621 |
| 200 MB/s, all saved | p50 172 to 249, p99 774 to 6,447 |
| A node is killed at 20 MB/s: longest wait of its 391 logs; of the other 809 | 863; 690 ms |
| A machine is cut off | 2,729; 631 ms |

**I had guessed that the shared machine caused most of the estate's latency. It does not.** The latency is no better here. At 20 MB/s a node already took 1.1 to 1.5 cores while it sent 11 MB/s, which fits a committer that never sleeps.
Busy committers then look like stalled standbys: in 80 s of load the primaries proposed over 2,300 commit sets, 1,253 of them for a stall, and relays were switched 139 times. That costs further time.
So the next steps are the same as on one machine: health for each host instead of each log, heartbeats shared by active logs, and shards.

I took CPU profiles of three nodes, and lost them: the nodes' logs had grown past the size that could be fetched, and I gave the machines back before I had read that reply.
