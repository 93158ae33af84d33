# Placement and moves

## Problem

With one log, the cluster's nodes were its members, and an operator added and removed them. With thousands, something must choose each log's nodes, and one `standby remove` must move over a thousand replicas,
through failures of the witnesses' leader, without losing a last copy and without making writes wait.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where is the state of a move? | In the log's record: the request (`Placement`), and `Replaces` on the joining member. The next step is a pure function of that and the cluster's record. | A queue of moves in the witnesses' state. It needs its own recovery, and goes stale when a node fails or an operator changes the request. |
| How does a log start? | In term 1, with the boot and disk IDs from the last probes. It needs no round, and an emptied disk differs from a new replica by its ID. | Always in term 0, as a cluster does. That is a round for each log, and one dead member of the commit set blocks it for good. It remains for a primary whose process is unknown. |
| What is the intent to remove a node? | Today's retirement in `default`, which the cluster's record shows as `IsLeaving`, and a flag that keeps the member until no other log names it. | A state before the retirement. The guard of `default` would then run long after the command, with nobody to read its refusal. |
| Why can no change in flight bring the node back? | The intent is a cluster epoch. It voids every batch that was decided before it, and `Apply` gives a leaving node no replica. | Tracking the nodes that each change in flight names. |
| Who applies the guard for last copies? | The log's primary, when it completes the removal. The witnesses' request carries no evidence, so it only marks the member, whose own window lasts until it leaves (`AwaitsGuard`). | The operators' path, which collects every member's status over HTTP for each change. That is five requests for each of 1,250 replicas, each valid for one epoch, outside the state machine that the simulator runs. The primary has the same evidence already. |
| Does `--allow-history-loss` reach the other logs? | Only for a replica that is unreachable, or whose window no other replica can take. The primary then attaches its evidence, so the loss is recorded as allowed. | Always: a healthy replica would leave before its successor had copied its window. Never: a dead node would take a command for each log. |
| The home site, if none is given | Any site that fits the commit set and a spare best, whichever has the node with the fewest primaries. It is then stored. | The site of the primary of `default`, which leaves the other sites' nodes without primaries. |
| `sync_eligible` and `resync` of a node | They reach its replicas through the cluster's record. A replica notes its node's ID when its hold is dropped, so one resync of the node retries each replica once. | `sync_eligible` for each log: the planner could not tell an operator's exception from a change that has yet to arrive. |
| When does a tombstone go? | Not while its node is in the cluster, which bounds them by the nodes. | With the acknowledgement: a host can return on an old disk. |
| Rebalance | Greedy passes within each site. Moves that take neither node past the mean go first. Sizes and counts weigh the same, once the mean replica has 1 GiB. Sizes come with the saved offsets, in steps of 64 MiB. | An assignment from scratch, which moves most replicas. |

## Numbers

`BenchmarkPlanner`, with 13 nodes in three sites:

| | 100 logs | 10,000 logs |
|---|---|---|
| Place a log | 12 µs | 12 µs |
| The next step of a log | 8 µs | 9 µs |
| Plan a rebalance | 0.4 ms | 60 ms |

3,000 logs on 12 nodes give each node 249 to 251 primaries. A rebalance onto a fifth node of a site moves exactly the replicas and primaries that this node ends up with.

The rate of moves decides how long appends wait. These are removals of one of five nodes with 80 logs, ten of them with a writer, with all eight processes on three cores of a loaded machine.
Without a removal, the longest append took 18 to 49 ms.

| Changes in a tick of 50 ms | Moves at one time | The removal | The longest append, in three runs |
|---|---|---|---|
| 32 | 128 | 2.3 s | 138, 149 and 171 ms |
| 4 | 32 | 3.3 to 4.2 s | 91, 180 and 235 ms |
| 2 | 32 | 3.9 to 4.4 s | 84, 106 and 126 ms |

With 300 logs, whose idle replicas took two of those cores already, the first setting gave 650 and 740 ms, and even one change in a tick gave 174 and 181 ms.
So the leader proposes one change in a tick for every three nodes, and at least two, with 16 times as many moves in progress. It plans at most 256 logs in a tick. A move stops counting after a minute, so that blocked ones do not stop the rest.
A log that has its placement is planned only when it or the cluster's record changes.

## What failed

- Random changes found a move that never ended: the placement came to need both the new replica and the one that it replaced, so the mark stayed, and a rebalance would have waited for it forever. `cancel_move` clears it.
- They also found a log that waited forever for a home site whose nodes had all been removed.
- The simulator found a removal that never ended, because one log had a higher `sync_standbys` than `default`. The witnesses now refuse it, and a log cannot raise that key by counting on a leaving node.
- It also found two removals that waited for each other: a replica that was retiring needed the one on a dead, leaving node to take its place in the commit set. `cancel_retirement` keeps the first.
- The steps of one tick all saw the same load, and would choose the same node. The load now counts a step when it is proposed.
- The first rule skipped the guard at the request if another member had the window, and ended the window at once, as an operator's removal does. If that member then lost its hold, the last copy would leave.

## An independent check

An independent model tester tried these on real processes, and read every record back afterwards: two removals at once, one of a dead node with the last copy of two windows; a new placement, a failover, a dropped hold and
the removal of the successor during those moves; a removed node that was added again with the files of a moved and of a deleted log; stale files during an override; deletions during a backfill, with a slow disk and SIGKILL;
creations and deletions on full disks; and 210 failed replicas on one node. None lost a record or served a stale one.

It found [a rebalance that ended unevenly](bugs/bug-rebalance-ends-unevenly.md), [a window that was given up without need](bugs/bug-returning-node-loses-its-window.md),
[a fence that was too low](bugs/bug-returning-log-replays-old-pages.md), and [conditions and hints that reached another log](bugs/bug-condition-and-hints-reach-another-log.md).
