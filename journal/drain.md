# Drain

## Problem

SIGTERM closed the sockets, so every restart was a crash to the rest of the cluster: a failover for each log that the node led, and a swap under
blocked writes for each commit set. The upgrade runbook moved `default` by hand, and let the other logs fail over.

## Where the state lives

| Option | Result |
|---|---|
| A flag in each log's record, copied by the placer, as `sync_eligible` is | Two more epochs for each replica, at the placer's 80 steps a second: 15 s for 1,250 replicas before the first handover of the last, and the same again to undo it. |
| A field of the cluster's record | SIGTERM would need a node to propose a change of the cluster, and a commit before it can even learn that the witnesses are gone. Each cluster epoch ends every failover round. |
| **State of the process, reported in each acknowledgement** (kept) | No epoch but the swaps and switchovers. A restart ends it, so nothing can stay drained by mistake. |

`drain NODE` still goes through the witnesses, for the history, `--reason` and `--dry-run`. It writes the node's boot ID into the record of `default`,
and only that process reads it. Safety depends on none of this: the selector ranks a draining standby as it ranks a retiring one, and every rule for commit sets applies unchanged.

A draining primary requests an ordinary switchover. That costs one epoch and one second more than handing over directly, and gives clients and the
PostgreSQL receiver their usual notice. It also moves a primary that has no synchronous standby, and keeps the role in its site when only remote standbys are synchronous.

A drained node remains a last resort. Refusing writes to keep it out would protect nothing.

## When to give up

A loop over `systemctl restart` sends the next SIGTERM while the previous node, which may be the only spare, is still starting. A stop of the whole cluster
looks the same from one standby. So the primary, which knows the spares, tells a draining standby what blocks its swap, and whether that is permanent:

- Permanent: the log has no spare member, or its whole commit set is draining. The node stops at once.
- Anything else gets `failure_timeout`. A spare that is catching up counts as progress, up to `--drain-timeout`.

Witnesses tell only primaries that they can commit, and silence takes seconds to judge. A stopping node therefore polls them, and gives up when a majority refuses connections.

The first version let the primary exit as soon as its own drain was blocked. With all nodes stopping and the witnesses running, its standbys had not been told yet,
and waited 2.2 s for the next primary. It now tells them first, and the simulator's stop takes under 0.4 s.

## Independent check

A model tester that had not written the code found no loss and no second primary. In the simulator it tried two nodes draining at once, a drain during a rebalance
and during a removal, and, with `sync_sites = 2`, a swap in flight and a successor that returns from an old image around its report. On real processes, nine
restarts by SIGTERM failed none of 2,323 commits of an attached database, and a whole cluster stopped in 0.4 s.

A removal waits for a drained spare. That is intended, since `drain` has said that the node may be stopped, and the wait now names it. The simulated operator
therefore cancels drains, but only after every log has saved a write, so that a drain which blocks writes still fails a seed.
