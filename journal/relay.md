# Same-site relays

A direct sender for each standby makes the primary's egress the write rate times the number of standbys. 64 standbys at 40 MB/s
need 2.5 GB/s, and the test machines send 410 MB/s.

## Options

Only the last was built.

- **Cascading, as in PostgreSQL.** The relay is the standby's only upstream. Terms, truncation, holds, lag and the choice of
  synchronous standbys would all have to pass through it, and a standby could not stand in for a synchronous one without a new link.
- **The standby pulls from the relay.** A node's certificate would then open a way to read log, with its own authorization.
- **The relay pushes bytes, and every standby keeps its link to the primary.** Nothing that safety rests on changes. The primary
  still pays for a heartbeat and an acknowledgement for each standby and tick.

There is no handover protocol. Each sender starts at a position that the standby has reported, and the standby skips what it has,
so two senders can overlap but not leave a gap. The primary goes on shipping until an acknowledgement names its current order, and
resumes as soon as one does not. A relay that cannot connect therefore costs nothing. Log from a relay that does not fit only
closes that link: a standby halts or discards log on the primary's word alone.

Requiring a caught-up relay was the first idea. But a relay is turned on when the network is saturated and nobody is caught up, so
it is one of the *most advanced* standbys. For the same reason a target is compared with its relay and not with the primary: a pause
of the primary's network would otherwise send every target back to direct feeding at once.

## What it gains

`dev up --direct-local`, `bench --rate 40000 --connections 300 --compressible`, the policies switched alternately, three rounds.
Flushes took 0.6 to 1.2 ms, on a machine with a load average of 60 to 150.

| Policies | Primary's egress, MB/s | Primary, cores | The three standbys in west, cores (second round) |
|---|---|---|---|
| neither | 335 | 2.10, 1.87, 1.79 | 0.14, 0.15, 0.20 |
| `site_relay` | 169 | 1.92, 1.65, 1.66 | 0.14, 0.19, 0.23 |
| `wan_compression` | 194 | 2.08, 1.97, 1.92 | 0.16, 0.16, 0.22 |
| both | 121 | 1.70, 1.71, 1.74 | 0.14, 0.18, 0.25 |

82 MB/s of each figure goes to the two synchronous standbys. One standby in west also served the benchmark's reader.

The cost is a shared point of delay, which is why direct senders stay the default. The longest gap that a tail reader of a target
saw, 40 ms from the primary, at 2,000 records/s, in three runs: 15, 15 and 16 ms without a fault; 95, 80 and 103 ms when the relay
was killed; 441, 430 and 411 ms when it was paused. A relay that turns slow in its first 2 s is kept for the rest of them.

## A livelock on saturated links

The first version passed 2,000 simulated seeds, and failed at its one job. With west's link limited to 18 Mbit/s under 10 Mbit/s of
writes, and the policy turned on after 28 s, the lag grew from 14 s to over 40 s in the next minute. An order waited in the socket's queue for longer
than its 2 s timeout. The relay could not gain until the queues to its targets had drained, was replaced for being slow, and each
replacement refilled those queues. Turned on after only 10 s, it had recovered, which nearly hid the bug.

1. Suspending the timeouts while the queues drained was not enough. Relays were still replaced every 8 s or so, probably
   because a 300 ms window sees no gain between large frames, and the lag kept growing.
2. Extending the timeouts by the relay's staleness worked on real links, but not in the simulator. Staleness is the wait of the
   head of a queue, and a new order waits longer than that while the queue grows.
3. The primary now measures the wait: the relay's echoed stamp shows when an order has arrived. Timeouts start then, and are
   extended by that wait until the relay has caught up.

The same run now catches up 37 s after the policy is turned on. At 90 Mbit/s and five times the writes it takes 21 s. At 6 Mbit/s
the lag peaked at 38 s, and was 16 s and falling after a minute. `TestRelayEngagesBehindLongQueues` fails on the first version.

A simulated slow relay also kept its targets over 600 ms stale. It got credit at the moment when it *reached* an old position of the
primary. It now gets credit only up to the time at which the primary was there.

## Do the checks notice?

Of seven deliberate bugs, the simulator's quick set found five: feeding a removed member, keeping relay links after a fence, not
skipping stored batches, never giving up on a relay, and compressing for the wait set. Relaying unsaved log took 169 seeds.
Accepting a relay of another term passed about 1,100 seeds, probably because a relay's saved log is also a later term's, except after a failover
with data loss. A seed then failed for an unrelated, real bug: a truncation that emptied the log left the saved point behind.
`TestTargetAcceptsOnlyARelayOfItsOwnTerm` now offers a standby relays of an older, a newer and its own term, and fails without the check.
