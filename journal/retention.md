# Exact holds, last copies and the age of log

> **Partly replaced.** [one-account-of-history](one-account-of-history.md) replaced the separate accounts of holds and last copies. Since [backfill](backfill.md), a standby can keep old log and still follow the primary.

Five faults of c337096ee795 had one cause: retention worked with one number, or one clock, where it needed a fact for each member or range.

## Holds across a change of primary

The primary published only the lowest hold. Its successor gave that to every standby that had not answered, so a paused standby was charged
with a dead one's log, lost its hold at `max_hold_bytes`, and kept the dead one's log held after its removal.

| Option | Why not |
|---|---|
| Holds in the configuration | An epoch for each change of a hold, and the witnesses on the path of release. |
| Holds in every Ship | 16 bytes for each member in each frame: 1 KiB at 64 standbys, on the commit path. |
| Holds in the checkpoints | A segment old, and never updated while the log is idle. |
| **A frame for the wait set, at most every 100 ms** | Chosen. The next primary comes from the wait set. |

A published position is a lower bound, which is right for keeping log and wrong for `max_hold_bytes`: the staler it is, the more a standby seems
to lack. So each hold also carries the bytes that the standby is known to lack, and a new primary adds only what it saves itself. With no
publication at all (an upgrade, an override) that gives zero, with no special case.

For a restart of every node the holds are in `node.json`. Storing each publication would add a file write every second beside the commit path,
so it is stored when a hold has moved by a segment, at most once a second. After such a restart that much more log may be kept.

## The last copy

Each node reports the offsets that it stores and that its windows cover. `topology.Apply` subtracts the other members' ranges from those of the
member that is removed, resynced or shortened. Only reports of the current epoch count, so two changes cannot rely on each other.

Comparing first offsets alone would refuse routine removals: two nodes with the same window release a segment at slightly different moments. A node
therefore also says whether its log reaches the start of its window. If so, and its window includes the other's, what it lacks has expired for both.
Treating every active member as a full copy of the policy's window was simpler, but wrong after the policy is lengthened.

The change stores only the reports that decide the result, usually two. All 67 would come near the 8 KiB limit of a change.

An automatic rejoin is decided by the same function, and the result is committed with it. A flag in Attach was the first idea, but a primary that
is one epoch behind could then count on a member that an operator had just removed, counting on the standby in turn.

The simulator found two faults in the first version. A restarted node that knew no saved offset reported an empty range, so its history could be
resynced away. And a lagging node measured the policy's window from its own end, and so seemed to keep what a shorter window would give up.

## A standby that cannot keep up

It rejoined a second after each dropped hold, and emptied its log each time: 11 times in 20 simulated seconds.

| Option | Why not |
|---|---|
| Backoff alone | Each attempt still empties the only remote copy. |
| The rate measured before the drop | It never learns that the link was repaired. |
| A test with padding | A link that keeps up only with compression would never pass. |
| **A test with recent log, which the standby ignores** | Chosen. It cycles through the newest segments, so it needs no hold. |

The test does not cover the standby's disk. For that, the delay doubles with every dropped hold.

A wrong guess: the first version waited for the term's start marker to be saved before a rejoin. The simulator found a cluster in which the
rejoining standby was the only one that could save it.

A log has one contiguous range, so a standby with a last copy cannot both keep it and follow the primary. It keeps it, and `status` says so.

## Age

A batch's time is as wrong as its primary's clock, and the cutoff as wrong as the local one. A forward step cannot be told from an idle period
by reading the log. Counting from when a node received the log needs no wall clock, but makes a new standby keep two windows.

Each node now keeps samples of (saved position, monotonic time), thinned to an error of 1/32: under 500 for 100,000 samples. A standby
inherits the primary's as ages when it attaches. Time during which every node is down is not counted. Batch times are read once, on an upgrade.

## Trim

`trim` claimed to act on every node, and spared those with their own window. Making it override them would let a writer's routine trim delete a
disaster-recovery copy, and would have deleted such history on upgrade. Refusing it would stop routine trims in any cluster that has one.
So it names the nodes that keep the records, and `--allow-history-loss`, for admins, makes it act on every node.

## The checks, on c337096ee795

Ported to that commit, every scenario of `test/sim/retention_test.go` fails. Of 300 random seeds, 36 release log inside an age window, 6 keep
expired log, 4 move a hold back after a change of primary, 5 commit a change that gives up a last copy, and 1 discards one in a resync.
