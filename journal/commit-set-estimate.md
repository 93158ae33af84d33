# One estimate for the commit set

## Problem

The rules of [slow-members](slow-members.md) had grown to 15 ranks and 27 constants in six files, with their state spread over the primary and its standbys. They had these faults:

| Seen | Cause |
|---|---|
| On separate machines, a standby with 5% loss stayed for 8 s, through five waits of 220 to 260 ms. | Each stall was judged alone, against twice the others' peaks, and the rule for a sustained gap needed three in four commits. The simulator shows the same once the primary has had two stalls of 150 ms. That this was the cause on those machines is a guess. |
| Equally slow standbys were swapped under some seeds, and a busy machine had up to four swaps in 30 s. | Not traced. Both were known failures of the simulator. |
| With the primary's and a standby's disk slow, `check` was OK. | An outlier had to be twice as slow as the *next* member. The median of 64 batches also stayed at 1 ms for over 5 s of flushes of 200 ms. |
| A healthy remote standby's disk was blamed. | A flush of a third of the delay counted as the cause, even if the link took longer. |

## Options

1. **Compare the mean latency of each set over a window of shared samples.** Not built. A client in a closed loop adds no sample during a stall, so the mean would hardly move.
2. **One sum of excess, with one threshold.** Not built. A freeze must decide after 25 ms, and a sum that low is reached by any two short delays.
3. **A threshold for one stall, and a sum for everything else.** Chosen. The sum replaces the rule for a sustained gap, and also finds a lossy link.

Each member times one batch at a time, as TCP times one segment. The estimate of the fastest set comes from what all standbys report anyway: a round trip and two flushes. It decides only who is late
and what counts as excess. A swap also needs a measurement: the candidate has flushed the batch that still waits for the member.
The sum decays with load and not with time, or a slow member of a log with one write a second would never reach the threshold.

One backoff, times four for each event and halved in ten minutes, is both the probation and the tolerance for stalls. A trial only changes the fitness of its winner and loser, so one sort builds every set and its reason.

## What went wrong on the way

| Seen in | Fault | Fix |
|---|---|---|
| A record that takes 1.5 s on every link | A candidate had it a moment earlier. Its first batch counted for nothing, and the member's counted in full. | Both count, up to 200 ms each, so one incident decides nothing. Every standby's sum is compared, also that of a former candidate. |
| Every standby's flushes 400 ms slower, one seed in 30 | The first flush of a segment syncs several times, and alone filled the sum. | The threshold grows with the estimate. |
| Every process paused at random, one seed in 30 | Both members were replaced together, and so only the primary's sum was compared with theirs. | A member counts unless its median is late too. |
| The same, another seed | Both members paused for 37 ms at once. A remote standby entered, and left again 2 s later. | 25 ms for each stalled member. Two that freeze together cost 25 ms more. |
| The same, a third seed | 15 s after a needless swap, one member reached the threshold of the sum by chance. | A needless swap raises that threshold too, by 200 ms. Chance can still reach it, only more rarely. |
| A remote standby with flushes of 2 to 8 ms | "The link is less than half of the delay" still blamed the disk. | The flush must be longer than the round trip. |
| Pauses of up to 80 ms, every 2 s | With a half-life of two minutes there were 2 / 3 swaps in ten minutes, against 1 / 1 before. | Ten minutes. The price: after a needless swap, a freeze costs up to 200 ms for that much longer. |
| A killed primary | A remote client reached the successor 40 ms late, because its spare connection went to the other standby. Every new set was sorted by round trip, and the simulator did not announce a new successor. | Members keep their order. The simulator announces it as the node does. |

The node announced a new successor to all sessions at once, just when the swap's backlog was being answered. It now paces that like the news of a new member. The gain was not measured.

## Result

`go test ./test/sim -run MeasureRecovery -v -measure-recovery -scenario-seeds 20`, with 10 ms between sites. Median / worst, in ms unless stated:

| Event | Before | After |
|---|---|---|
| Standby frozen, local spare | 44 / 53 | 42 / 49 |
| The same without one | 54 / 66 | 44 / 60 |
| Standby cut off, local spare | 44 / 56 | 42 / 44 |
| The same without one | 53 / 64 | 46 / 58 |
| Until replaced: flushes 20 ms slower | 443 / 467 | 372 / 396 |
| Flushes 400 ms slower | 44 / 48 | 42 / 45 |
| Link 20 ms slower | 498 / 514 | 510 / 548 |
| Link 400 ms slower | 44 / 49 | 38 / 44 |
| 5% loss | 54 / 87 | 47 / 66 |
| Stalls in 10 minutes of flapping | 2 / 2 | 2 / 2 |
| Swaps in 30 minutes with a pause of up to 80 ms every 2 s (12 seeds) | 3 / 3 | 1 / 2 |
| Primary killed, local spare | 81 / 116 | 72 / 81 |
| The same without one | 93 / 122 | 89 / 108 |
| Primary frozen, local spare | 2,047 / 2,079 | 2,045 / 2,051 |
| The same without one | 2,067 / 2,091 | 2,067 / 2,079 |

These precede the rule that a candidate stores the ledger before it is proposed, which adds one write and a round trip to each swap. The rows of a primary gain from the client's spare, which may be the simulator's corrected announcement alone. The simulator charges nothing for CPU time or for the kernel's teardown of a process.
Its witnesses find a killed primary by their probes, 28 to 36 ms later in the traces, where real ones dial again when the connection closes. After the third vote, two round trips of the witnesses remain, one for each epoch.

On a dev cluster at 500 records/s, `dev limit --flush-delay 40ms` on a standby replaced it, with the reason "main-2 stalled for 27ms; main-4 enters". With 200 ms on the primary
and a standby, `status` and `check` named both disks and suggested a switchover to the healthy standby. With 100 ms the metrics had a series for each.

The code shrank less than was hoped: from 805 lines to about 720, with 7 ranks and 20 constants. The reasons, the list of outliers and the package's interface are new,
and most of the old ranks were about fitness, not speed.

## On separate machines, the tail is still open

At `bbcc702`, with a local spare, 8,000 records/s and a new term for each trial. The longest wait of each trial, and the p99 just before it, in ms:

| Frozen standby | 47 | 573 | 55 | 55 | 68 | 50 | 68 | 608 | 295 | 49 | 78 | 60 | 47 | 45 | 52 | 47 | 45 | 50 | 51 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| p99 before | 18 | 20 | 9 | 13 | 9 | 18 | 22 | 56 | 19 | 7 | 25 | 13 | 9 | 11 | 12 | 8 | 6 | 16 | 14 |

In the two worst, no trial decided before `sync_timeout`, and the spare was then proposed within 70 ms. Five of 20 slow disks were not replaced in 2 s, with a p99 of 16 to 83 ms before, against a median of 10.
All of these fell into periods in which the tunnelled network was slow. The guess was that the traffic scheduler held the spare back, although the stalled commits needed no bandwidth.

The simulator shows such waits with a local spare and an interface that carries 2.6 of the 8 copies. Tried there: while one member is stalled and another keeps up, a warm candidate needs no grant.
Until the frozen standby was replaced, over 12 seeds:

| | ms |
|---|---|
| As it is | 144 158 176 182 185 311 313 320 340 381 409 488 |
| Without grants | 152 164 165 172 174 190 199 334 370 463 509 527 |

Not kept: the median falls, but the worst case does not. `findFault` also waits for twice the peak of every member of the next set, and a queue on the primary's interface raises those peaks. That is the next thing to try.
Until then, a freeze on a congested interface can cost `sync_timeout` and the spare's catch-up, as in the release.

Of 11 periods with 5% loss, eight hit the node while it was the primary, by a mistake in the script. They cost waits of 418 to 864 ms, and nothing deposed it. The two that hit a synchronous standby caused no wait over 21 ms and no swap, so they do not show that a lossy link is replaced.

## Why the thresholds cannot be lower

A lower threshold replaces a frozen standby sooner, and also replaces every standby that pauses for that long, since the primary sees the same events until the pause ends.
The 25 ms for each stalled member, and the higher thresholds after a needless swap, each removed needless swaps that the table above lists. [The first one](bugs/bug-busy-machines-cause-a-swap.md) remains.
