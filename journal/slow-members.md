# Replacing a slow synchronous standby

> **Replaced.** One estimate replaced these ranks and rules: see [commit-set-estimate](commit-set-estimate.md).

## Problem

A write needs every synchronous standby. In `c337096ee795` a frozen one stopped writes for 530 ms, a standby with a sick disk or link was
never replaced, each flap of a flapping one stalled writes, and a 16 MiB record on a slow link counted as a stall (48 swaps in 40 s).
The targets were 60 ms for a freeze with a local spare and 100 ms without, 1 s for a slow member, at most one needless swap in
30 minutes on a busy machine, and no cost to the healthy case.

## Options

1. **A shorter `sync_timeout`.** Not built. It cannot see a member that is 20 ms slower, and it swaps when all are slow.
2. **A candidate that is always warm.** The first design, and not built. Every batch would cost one more send, acknowledgement and flush. In
   Birchmoor's topology the candidate is remote, so it would also lose compression, and could not be held back on a full interface.
3. **A candidate that is warm on demand.** Chosen. An async standby is only 5 ms and one flush behind, so it is warm one round trip after
   the order. That overlaps the time for which a stall has to be watched anyway. The healthy case pays for one timestamp in 10 ms.

All members are timed on the same batches, so the latency of any set is the maximum of its members' delays, and two sets are compared on
the same load. Bursts and large records cancel out.

Contact with the witnesses is a flag on the probes that they send anyway. A linearizable poll would have put a round trip before each swap.

## What went wrong on the way

| Seen in | Fault | Fix |
|---|---|---|
| Simulator, all disks 20 ms slower | Equal disks flush out of phase, so one is steadily a flush behind: 40 ms against 20. | The gap must exceed one flush. |
| Simulator, all standbys' disks or the primary's link 400 ms slower | `sync_timeout` rotated equally slow members, 6 times in 8 s. | A member that answers stays unless a candidate reports a third of its delay. |
| Simulator, every process paused for up to 80 ms at random | 2 to 7 swaps in the first seconds, before two periods of jitter were known. None later. | The primary checks each swap afterwards, and a needless one raises the threshold. |
| The same | A second swap came while the first was still being checked. | The higher threshold also applies for that second. |
| Separate machines | A freeze cost 218 and 317 ms. Probably the frozen peer's last sample still said "queue", which forbade a trial. | A stall of 25 ms overrides that sign. |
| Separate machines | Both spares were being held back, so neither was a candidate: 824 and 1,046 ms. | A stall warms a lagging standby too. |
| Fault tests | Whichever local standbys attached first entered the first commit set. | A new primary waits for the configured members. |

The threshold for one stall is twice the longest delay of the *other* members: among the current samples, or reached in two separate
4 s periods of the last two minutes. A plain maximum would let one failover slow detection for minutes. The laggard's own delays are left
out, or a lossy link would excuse itself. The price: where commits take 40 ms now and then, a freeze costs 120 ms, not 60.

The probation grows fourfold, not twofold: with 2, 4 and 8 s, a standby that flaps every 20 s would stall writes five times.

Removing any one of the stall rule, the gap rule, the jitter, the check of needless swaps, the contact with the witnesses, the growth of the
probation, the reports of arriving frames or the idle links fails a scenario of `test/sim/slowmember_test.go`.

## A killed primary

Idle links on the successor brought a kill at 2,000 records/s from 50 connections to 83 ms, but left 3,000 connections at 256 ms. The logs showed
why: no peer noticed anything for 71 to 117 ms. Linux frees a killed process's memory before it closes its sockets, and closes those from the
highest descriptor down, so the listener came last. From `SIGKILL` until the peer of the oldest socket sees it close, three runs each:

| Process | ms |
|---|---|
| Empty | 0.4 to 2.5 |
| 270 MiB | 34 to 38 |
| 3,000 sockets | 31 to 39 |
| Both | 62 to 65 |
| Both, with that socket duplicated to a high descriptor | 33 to 37 |

So the listener and the witnesses' connections are duplicated to high descriptors. The memory's share remains. Only a second process that owned
the listener could avoid it, which was not built. The witnesses already dialed again at once when a connection closed.

## Measurements

[earlier-measurements](earlier-measurements.md#time-to-recover) has the figures of `e17d466`. Beside them, at 40,000 records/s from 3,000 connections:

- At `4ddd379` a frozen standby with a local spare cost 49 / 54 ms (6 trials), against 58 / 73 (20 trials) at `e17d466`. The cause was not found.
- The high descriptors, with going on at the candidate's acknowledgement, took a kill from 256 / 293 to 216 / 232 ms. Other work lies between those commits too.
- A switchover took 84 / 103 ms, against 25 / 44 at `912dc14`. The cause was not found. One trace showed the old primary attaching only 1 ms before a remote
  standby, because it first truncates its tail, so a successor now waits for a primary that it has just heard from. That was not measured.
- The healthy case, without and with the sampling and the trials, alternating: p50 2.69, 1.89, 1.95 against 2.33, 1.95, 2.11 ms, and for one
  client 0.665, 0.585, 0.605 against 0.709, 0.564, 0.634 ms. The runs differ by more than the 5% that was to be shown.

On separate machines (8,000 records/s, p99 about 20 ms, a local spare; one run, before the two fixes in the table), a cut-off standby cost 90 ms, a frozen one
121 and 122 ms where those faults did not strike, a disk at 100 operations/s 111 ms, and a killed primary 202 ms. A link 20 ms slower was replaced in 0.5 s.
One that lost 5% was replaced after 2.3 s, at its first long stall; until then fast retransmission had kept the p99 normal.

## A slow primary hid a frozen standby

Every local flush over 100 ms reset all stall and link timers, so that a stall of shared storage would be blamed on no standby. With flushes of 120 ms, a frozen synchronous standby then
went undetected for as long as clients kept the primary flushing.

Excusing only a standby that has all that the primary has flushed was considered: a shared stall can begin while a standby is one flush behind, and would refuse writes. So was one excuse for each
step of progress: members whose flushes are equally slow but out of phase would then count as stalled. Now a slow write excuses a standby unless it made no progress during all of the previous one.
Silence is never excused, since a standby answers while its disk hangs. `TestSlowPrimaryDetectsAFrozenStandby` fails on `9caaa5da337e` in all four cases, and `TestStallOfSharedStorageIsBlamedOnNoStandby` keeps the old purpose.
