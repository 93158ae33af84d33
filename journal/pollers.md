# Pollers: how many threads should serve 3,000 connections?

> **Partly replaced.** The pollers remain, but one committer now runs the replica, and these figures precede it: see [commit-path](commit-path.md).

The goal was to halve the p99 at Birchmoor's load and the CPU time of `c337096ee795`, after the rebuild of [host-and-replica](host-and-replica.md).
**It was not reached.** [performance](../docs/reference/performance.md) has the current figures. Unless stated, the numbers here are single runs of
`benchmarks/compare.py` on 32 quiet cores, with 14 processes and 40,000 appends/s of 1 KiB. Latencies are p50 / p99 in ms.

## What an append costs

| Step | System calls | Thread wake-ups | Time |
|---|---|---|---|
| The client sends | 1 write | none: the caller writes | |
| The primary reads | 1 read, and a share of `epoll_pwait` | one for each round | 10 µs |
| A batch is flushed and shipped | 1 write and 1 sync on each of three nodes; 2 sends and 2 acknowledgements | the primary's flush, 2 standbys, 2 acknowledgements | shared by the batch |
| The primary replies | 1 write | one for each round | 19 µs, with the loopback's receive path |
| The client reads | 1 read, and a share of `epoll_pwait` | one for each round | |

A request takes about 33 µs on each side, so 40,000 a second take 1.3 cores before any replication. The profile is flat and mostly in the kernel: with 3,000
sockets in turn, each touch of a socket or of its TLS state misses the cache. Writers that share 8 connections avoid that: 1.91 / 3.56, with 2.2 cores.

## The number of pollers

| Node's pollers | Latency | Primary, cores | Client, cores |
|---|---|---|---|
| `c337096ee795`: two loops that flush in line | 1.79 / 3.96 | 2.5 | 5.4 |
| 8, fixed | 2.47 / 5.73 | 3.8 | 5.5 to 6 |
| 3, fixed | 2.42 / 5.00 | 3.0 | |
| 2, fixed | 2.61 / 7.15 | 2.8 | |
| As many as the load needs, in the client too (kept) | 2.06 / 4.26 | 3.4 | 3.3 |

No fixed number is right. Many pollers each wake for one request, and few cannot carry a closed loop: 8 gave 270,000 appends/s against the release's 263,000,
and the group that grows gave 324,000. A socket moves between rounds, so it still has one reader and one writer.

The client spent 48% of its time in the Go scheduler, which wakes an idle thread for nearly every reply. Clones now share the same kind of group. The first
64 connections keep a goroutine each, which answers sooner and lets a slow callback delay only its own `Client`.

## Tried and dropped

| Change | Latency | Primary, cores | Why not |
|---|---|---|---|
| One batch in flight, until it is saved | 2.86 / 4.82 | 2.6 | Each append waits for the slowest flush twice. |
| Seal only when the local flush ends | 2.24 / 4.82 | 2.9 | Standbys sit idle. |
| Seal early, at 24 KiB | | | No difference that the noise did not hide. |
| No [doublewrite file](torn-writes.md) | 1.88 / 4.15 | | Unsafe; it shows what safety costs. |
| Reno in place of the default congestion control | no change | | |
| A short `nanosleep` to collect larger rounds | no change | | |

Not built: io_uring, several flushes in flight, and sending before sealing. io_uring would save the entries into the kernel, and the time is inside it.

Two wrong readings cost time. The release's p99 was 19 to 42 ms in the first runs, which was a busy host and not the release. And several comparisons were made
while the host stole CPU time, and had to be discarded.

## One client

The release takes 0.44 to 0.51 ms, and this design 0.63, or 0.57 to 0.60 without the doublewrite file. A trace of each step, from the seal:

- The two sends end at 48 and 88 µs. A flush takes about 300 µs, and its acknowledgement 60 to 110 µs.
- The local flush started at 225 µs. Starting its goroutine before the sends gave 158. An idle thread sleeps for 55 µs (3 µs and the timer slack) before it steals
  a running processor's newest goroutine, so an empty goroutine now follows it, which gives 73.
- A block trace explains the doublewrite file's share. This ext4 has no journal, so `fdatasync` also writes the inode when the modification time has changed, which is
  every 4 ms for each file. That takes 100 µs, there are now two files, and the three nodes' cache flushes queue on one device.

The release polled its clients and its standbys on one thread. Now each link has its own reader, and each busy-polls while flushes are small, which takes 3 cores on the primary against 1.6.

## After traffic classes, backfill and the archive

The gain in a closed loop did not last: three alternating rounds at `a7186b7` gave 266,000 appends/s against 274,000. A trace at Birchmoor's load, in µs from the seal at the median:
sent at 68 and 114, received at 374 and 434 because the standbys are inside the previous flush, flushed at 974 and 1,032, and saved at 1,399. The primary seals 4,300 batches a
second for 1,500 flushes. A quarter of its profile is threads going to sleep and being woken. So the next step is several flushes in flight, and fewer sends that no flush can use.

A lower target share for the client's pollers, 0.25, cost little CPU time, but the host was too busy in that run to show a gain.

At ten times the budgets, the rate was 109% and 102% of the peak in one round, and 52% and 45% in the next, in which the test's process ran out of descriptors with 14,080 connections.
A third run of 1 MiB appends gave 858 MB/s against a peak of 869, with half of the cores idle and a flat profile of copies, AES and CRCs. The cause of the slow round is unknown.

## Separate machines

Ten virtual machines at `5a317a2`, with a local round trip of 2 ms through a tunnel whose limit is packets.

| 3,000 writers | Appends/s | Packets for each append, each way | p50 | p99 |
|---|---|---|---|---|
| Own connections | 36,000 to 38,600: saturated | 1.4 to 1.5 | 380 to 685 | |
| Own connections, 10,000/s offered | 10,000 | 1.5 in, 2.8 out | 12.6 | |
| Sharing 1 to 4 connections | 40,000, all read back | 0.04 to 0.13 | 9 to 32 | 21 to 205 |

The stalls of about 200 ms are the tunnel's: plain TCP connects stall as well, and they stay with no async standbys, with Cubic and with a lower retransmission timeout.
