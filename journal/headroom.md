# Headroom on a full interface

## The problem

[Predicting the queue](queue-prediction.md) fills a link, and so keeps a queue of 1 to 2 ms. A commit passes it twice: to the standbys, and to its writer.
A ceiling at 0.94 of the measured rate was meant to end that. A trace on `tbf` at 40 MB/s showed that it never applied. It required requests to wait for three quarters of the time,
and a sender has no request while it uses its grant. The package's model asks again at once, so its test passed.

## Options

`contention.py --scenarios full4 --connections 3000 --seconds 2` on 32 quiet cores, six alternating trials each, in ms. Controls had a p50 of 1.1 to 1.4 and a p99 of 2.9 to 11.6.

| Design | p50 | p99 | Interface used |
|---|---|---|---|
| Requests must wait for 0.75 of the time | 3.1 (1.5–3.7) | 9.6 (5.1–13.3) | 81–95% |
| For 0.1, with a probe every 60 ms | 1.5 (1.4–1.6) | 6.2 (3.6–7.8) | 86–89% |
| The same at 0.92 of the rate, with a probe every second | 1.5 (1.4–1.6) | 4.6 (4.1–5.3) | 84–89% |

Each failed probe queues a few commits, so frequent ones reach the p99, and rare ones leave a returned capacity unused. The period is now 60 ms plus an eighth of the shortage's age, up to a second.
The share stays 0.94: with 0.90, the median use on 8 cores was 84 and 86%, around the target.

## What went wrong

**The weaker condition starved standbys between separate machines.** There, jitter alone delays nine commits of ten. A ceiling that did not end the delay was dropped, but the next was measured at once, and the rate fell in steps.
With room for six copies, the primary mostly sent 43 to 60 MB/s, against about 65 without any ceiling, and one site fell behind for as long as we watched.

- Failing a probe only after eight queued commits in a row changed nothing, because those ceilings rarely lasted until a probe. Dropped.
- **A ceiling that does not end the queue now delays the next one, with backoff.** The primary then sent 60 to 71 MB/s, and both sites caught up within 6 s (one run).

An attempt to tell a stall from a queue by the jump of the delay, so that it would not cut the capacity, let the model queue for 211 ms after the capacity fell to an eighth. Dropped.

**One site can stay without a relay while another lags.** With room for six copies, at `795ac29`, 8 of 20 trials still lagged after 9 s, and 5 of 18 after 16 s.
The guess was that a standby which yields its disk is not counted as short of network. It now is, if it mostly waits for grants, but 11 of 20 then lagged after 9 s, on a noisier machine. So that change has no measured gain.
The status of five lagging trials then showed the cause. The lagging site had its relay. The other kept up on three direct copies, so it never counted as short, and its links left the relay's less than one copy.
The interface is shared, but each site decides alone. Counting the held-back standbys of all sites should end that; it is not built.

## Longest wait beyond the control

8 cores, 40,000 records/s in batches of 4, 20 trials: median / worst, in ms. The columns were not run alternately, and the host stalls at times: single controls waited 59, 194, 245 and 745 ms.

| Event | Ceiling not applied | `795ac29` |
|---|---|---|
| A standby joins, `tbf` | 10 / 31 | 10 / 20 |
| A cold reader, `tbf` | 3 / 79 | 3 / 14 |
| A standby joins, limited disks | 6 / 51 | 7 / 54 |
| A burst beside six standbys | 3 / 23 | 6 / 53 |

The reader's rate fell from 98 to 86 MB/s, and the commits' p50 from 2.4 to 0.8 ms. During a join the p50 stayed at 2.4; that was not traced.

## Deletion

[traffic-classes](traffic-classes.md#waits-during-deletion) traced these waits to the file system, which discards freed blocks while a flush waits. Steps of 8 MiB raised the commit p99 from 2.4 to 7.8 ms while a window shrank;
2 MiB in a tenth of the time gave 3.0. In 20 trials that shorten a window of 600 MiB to 64, the p99 was 2.7 ms against 1.6, and no wait exceeded 17 ms.
