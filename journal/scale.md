# Catching up, fan-out, connections and tail readers

> **Partly replaced.** [catch-up-pacing](catch-up-pacing.md) and then [traffic-classes](traffic-classes.md) replaced the pacer, and [tail-readers](tail-readers.md) the readers' locking.

All figures come from the machines in [separate-machines.md](separate-machines.md): a 64 KiB flush takes
0.14 to 0.17 ms, a local round trip about 2 ms, and the network is the bottleneck. Latencies are in ms.
[catch-up-pacing.md](catch-up-pacing.md), [seeding.md](seeding.md) and [tail-readers.md](tail-readers.md) continue this entry.

## Seeding and cold reads under load

### Problem

The target is a p99 of writes at most 25% higher while a standby is seeded or old log is read. At `45d06a9`, with
`bench --rate 40000 --batch 16 --connections 3000`, three rounds:

| Beside the writes | p99 | Primary's egress, MB/s |
|---|---|---|
| Nothing | 21, 77, 28 | 341 |
| `read --node main-1 --format raw` of cold log | 338, 190, 150 | 418, 499, 477 |
| A standby removed, added and seeded | 75, 51, 30 | 424, 426, 433 |

Reads were not paced at all. A standby was meant to get the write rate plus 64 MiB/s. Both filled a queue in the network,
which one machine does not have, and commits waited in it.

### What was tried

The link's spare bandwidth is unknown, so any fixed rate is wrong somewhere. `catchUpPacer` times one batch at a time
from sealing to saving, and every 100 ms halves the catch-up rate or raises it a little.

1. **A mean baseline**, taken while nothing catches up (`0bfa871`). At 32,000 records/s, alternating with the same
   commit without it, it gained nothing clear. Cold reads: 29, 18, 16 against 31, 22, 31. Seeding: 26, 14, 21 against
   14, 15, 29. Quiet: 17, 16, 13 against 52, 16, 26. At 40,000 it looked worse than the table above: 53, 173, 175 for reads and 197, 104,
   121 for seeding, with 58, 38, 82 when quiet. It also had a cost: in the fault run, a returning local standby
   left a remote one in the commit set for over 30 s. Such a standby is no longer slowed.
2. **A real bottleneck.** The noise hid everything, so the primary's link was capped at 1 Gbit/s, with 8,000 records/s
   (68 MB/s of egress). There the mean baseline sometimes learnt a standing queue as normal, and one cold read gave a
   p99 of 4.8 s. A reset rule for the mean did not cure it (3.9 s, and 139 ms while seeding). Without pacing, seeding
   once gave 4.3 s. Some of these runs overlapped the previous seeding.
3. **A wrong guess about the noise.** We blamed the hosts for quiet runs of 55 to 75 ms. But every `bench` adds 3,000
   producers to the deduplication table, and after some 25 runs the checkpoint that starts each segment was 2.2 MB. Eight
   copies take 140 ms on that link. A fresh cluster with 300 connections gave 10 to 12 ms. The uncapped runs above had
   smaller tables, and probably some of the same effect. **This is not fixed:** tens of thousands of producers within an hour
   cost a pause at each segment, in proportion to the number of standbys over the bandwidth.
4. **The minimum of the last 10 to 20 s as the baseline**, as delay-based congestion control has it, with a threshold of 1.5
   times that plus 2 ms. By itself it fixed reads (17 against 48), but not seeding (73 and 64 against 56).
5. **The root cause for seeding.** Shipping stops after the frame that passes the quota, and the excess was forgotten.
   One 512 KiB frame in each 5 ms slot is 105 MB/s, whatever the quota says. The excess now counts against the next quota (`fb4d4f6`).

### Result

1 Gbit/s, `bench --rate 8000 --batch 4 --connections 300`, as p50/p99. The last two runs without pacing alternate with
the three with it.

| Beside the writes | Without pacing | With it |
|---|---|---|
| Nothing | 5.4/11.5, 6.2/13.1, 6.6/14.6 | 5.6/12.7, 8.7/23.8, 14.0/39.2 |
| Cold read | 34/48, 40/75, 37/65 | 6.9/35.6, 8.5/22.5, 7.7/20.9 |
| Its rate, MB/s | 63, 61 in the first and last | 23, 33 in the last two |
| Seeding | 45/56, 46/65, 52/70 | 7.2/14.8, 10.1/20.1, 7.4/16.1 |
| Egress while seeding, MB/s | 125 | 84, 77, 89 |

The median falls fivefold and the p99 about three- to fourfold. Against the best quiet figures, near 13 ms, seeding costs 15 to 55% and
a cold read 60 to 170%: **the 25% target is missed.** A controller that finds the limit by probing has to cross it. Two of the quiet
runs with pacing were slow, and we did not find out why. They follow a restart at once, and the pacer had left more of the
previous seeding to do. The price is speed: the seed got only 10 to 20 MB/s more than the writes, of 57 that were spare.

Reads from a standby are not paced, a synchronous one's included, and neither is a relay slowed by latency.

### With a quiet primary

At `fb4d4f6`, with the page cache dropped, `read --node main-1 --count 700000 --format raw` gave 247, 241 and 218 MB/s, where `iperf3`
had given 130 to 240. Seeding across the 10 ms link gave 158, 251 and 191 MB/s, where `iperf3` had given 158 to another machine of that
site. Both fill the link, and use a tenth of the disk.

## 64 asynchronous standbys in 8 sites

Two sites had three 2-core machines, and six had one 8-core machine, so up to eight standbys shared a machine and a disk. Round trips were
2 to 52 ms. Commit `fb4d4f6`, a fresh cluster for each count, alternating, `--connections 3000`, p50/p99:

| Load | 6 standbys | 64 standbys | Ratio of p99 | Primary with 64 |
|---|---|---|---|---|
| `--rate 4000` | 4.5/10.8, 5.8/13.7, 4.4/9.8 | 5.6/12.3, 6.7/14.2, 6.5/13.7 | 1.15, 1.03, 1.40 | 286 MB/s, 1.6 cores |
| `--rate 20000 --batch 16`; the 64 with `site_relay` | 4.1/8.7, 6.0/14.4, 4.8/12.9 | 6.7/14.2, 6.5/13.3, 7.5/20.8 | 1.64, 0.93, 1.61 | 240 to 270 MB/s, 1.55 cores |

Direct senders meet the target of 1.5. The rate was chosen from the measured egress, to keep the tunnel's core near 80%, and not found
by search. Every standby was within 65 ms. Each one beyond the six cost the primary 0.011 cores. The relay carried five times the rate,
and missed 1.5 in two rounds; its lag was at most 78, 72 and 300 ms. In six sites its copies stayed inside one machine, which flatters
it. `status` took 0.2 s. Compression was not measured: these records are random.

An earlier series at `0bfa871` was partly lost. Its first round gave p99s of 19.6, 18.2 and 17.9 with 6 (2,000, 4,000 and 20,000 records/s)
against 13.7, 20.4 and 21.6 with 64. Its last gave 11.0 and 12.2 (4,000 and 20,000) against 13.6 and 19.8.

## Connections

**30,000 was not measured.** The machines' hard limit is 20,000 open files, and raising it was refused, which leaves a node 18,976
connections. One load machine could not open 18,900: it has 16,384 ephemeral ports and the same limit on files, and its first 4,096 clients
also connect to the successor. So two machines each ran `bench --rate 10000 --batch 4 --connections 1500`, or `9000`.

That is half of Birchmoor's rate, which the network carries. Commit `a66bc06`, alternating on one cluster, with each generator's figure:

| Connections | p50 | p99 | Primary's resident memory |
|---|---|---|---|
| 3,000 | 6.3, 4.7 | 14.1 and 13.8; 11.6 and 10.9 | 217 MiB; 330 after the larger run |
| 18,000 | 7.4, 6.6 | 22.5 and 22.8; 17.5 and 22.8 | 558, 602 MiB |

The p99 ratio is 1.5 to 2.1, around the target of 2 at 60% of its connections. A connection takes 23 to 26 KiB, of 48 allowed.

A first series, on the 6-core machines at `fb4d4f6`, gave 118 with 3,000 and 107 with 18,000 (220 and 537 MiB), from a stall that both generators
saw and that we did not explain. Its next two rounds are void. Their larger runs never finished connecting, as happened once more when the previous
run's ports were still in TIME_WAIT. Their smaller runs took seconds and had appends fail as `expired`. We suspect clients that outlived the script's
wiping of the cluster, but did not confirm it.

## Tail readers

`bench tail` was written for this. It appends a probe every 13 ms and times it from acknowledgement to arrival in one process, so
no clocks need to agree. The standby had 8 cores, about 3 ms from the primary. `bench --rate R` ran beside it. Commit `fb4d4f6`, p50/p99
beyond the link's delay:

| Readers | Where | Records/s | Delivered, MB/s | Delay |
|---|---|---|---|---|
| 1 | The standby's machine | 100 | 0.1 | 4.6/11.3 |
| 100 | | 100 | 10 | 5.4/12.5 |
| 1,000 | | 100 | 112 | 11.0/34.9, 11.8/31.8 |
| 1,000 | | 500 | 550 | 11.8/38.2, 12.3/39.9 |
| 1,000 | | 1,000 | 1,075 | 13.7/47.0, 13.8/48.7 |
| 1,000 | | 2,000 | | A reader timed out while connecting |
| 1,000 | Another machine | 10 | 13 | 15.0/49.6 |
| 1,000 | | 50 | 52 | 31/774 |
| 1,000 | | 100 | | A reader timed out while connecting |

With 1,000 readers the median meets the target of 20 ms, and **the p99 misses it**. At 100 records/s the standby took 4.0 cores and the readers 2.2.
In its profile, 38% is `spinMutex.Lock` under `GetReadView`, and 29% is sending. All readers wake together, and each takes the node's mutex
three times for one message. The next step is for the broadcaster to publish one view for all of them. Between machines, 1,000 messages
for each probe are 77,000 packets a second, about what saturated the tunnel in the write tests.
