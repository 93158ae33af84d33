# Which log stops when a disk fills

## Problem

Every log saw the volume's free bytes. So all of them were refused at the same moment, whichever had filled the disk, and each primary dropped its own holds, however small.
`max_bytes` does not help: it is unset by default, and counts no hold.

## Options

| Option | Result |
|---|---|
| An equal quota for each log | 3,000 logs of which one is large could use almost none of the disk. |
| The other logs may use the reserve | The reserve is for appends that were already accepted, and 256 MiB last a second at the estate's rate. |
| The largest log stops first | It blames a large log of constant size for the growth of a smaller one. |
| The host tells primaries what to drop | It needs a new message, and a second way to end a claim. |
| Each log sees its own free bytes, charged by growth | Chosen. |

## Design

`wal/spaceshare.go`. The margin is the last eighth of the space for log. A log is charged with what it has grown by inside the margin, and may append while the volume has more free bytes than that.
These are the dynamic thresholds of a switch's shared buffer, applied to growth. The first log that keeps growing takes half of the margin, the next half of the rest.

A hold that was there before the margin was reached is no growth. Alone, that rule would stop a growing log while an idle one kept hundreds of gigabytes for a dead standby. So the bytes before a log's windows
are charged too, up to the whole margin, and the largest hold reaches the limit before any growth does.

Nothing else changed. Refusals, swaps of a full standby, dropped holds and the limits of a backfill all read `GetFreeBytes`, and acknowledgements already carry it to the primary.

## Costs and limits

- With several logs on a node, one can use 15/16 of the space. A node's only log uses all of it.
- The growth is not stored. After a restart inside the margin, the log that had stopped takes half of the rest again.
- The space of a dropped hold returns to the other logs after 0.2 to 0.5 s: an epoch, a plan, a release and a refresh. Half of the margin must outlast that.
  A simulation that used it up in 0.25 s lost a second, small hold in some seeds, until [large holds were charged with the recent appends](bugs/bug-small-hold-is-dropped-needlessly.md).
- The margin must hold a few segments of each active log. The first simulation had 70 KiB of it, and the other logs stopped too, because each file is rounded to a block.

**Tests.** `sim.TestLogThatFillsTheDisksStopsNoOther`, `sim.TestLargestHoldIsDroppedBeforeAnotherLogLosesItsHoldOrStops`, `moves.TestFullDiskIsBlamedOnTheLargestLog`.
