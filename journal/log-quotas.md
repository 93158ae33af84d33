# Limits for one log: `max_write_rate` and `max_bytes`

> **Partly replaced.** The fair queue of [overload](overload.md) replaced the queue in order of arrival.

## Problem

Logs share their nodes. Nothing kept one team's writer from taking all the disk bandwidth, or a log that nobody trims from filling the disks of all the others.

## Where the decision is made

In the primary's state machine, before an append gets its offset (`replication/quota.go`). A limit at the connection would be cheaper, because it could stop reading, but it
would be written three times (native, HTTP, attached receiver), would stall the other logs of a shared connection, and could not tell a retry from a new append. The state machine
has the deduplication table, and the simulator runs it. Term markers, checkpoints and trims are no appends, so they need no exemption. Without limits, an append costs three comparisons with zero.

## Rate

A token bucket that may be overdrawn, with a queue in order of arrival that each tick drains.

- **Overdraft, instead of waiting for an append's own tokens.** A bucket of a tenth of a second never holds the tokens of a large record. Letting it wait at the head of the queue
  would take 16 MiB of the host's buffers for minutes, and outlast a client's silence timeout of 5 s. With an overdraft it passes in its turn, and later appends are refused, which takes no memory.
  `golang.org/x/time/rate` refuses a reservation above its burst, so it does not fit.
- **The charge is made when an append is sequenced**, not when it is queued, so retries and failed conditions are free.
- **A block, a new rate and the end of a term all move the queue to the deferred appends**, which already are submitted again or refused, in order.
- **The attached receiver is only delayed.** It cannot retry an append, so a refusal would end its stream once a second. Its pipeline stops reading from PostgreSQL at 8 MiB.
- **Fences and a receiver's states pass the queue**, unless they follow a queued append of their own producer. They are still charged.
- **A log with a queue counts as stalled for the host's buffers** (`node/backlog.go`). It keeps saving, so the rule for stalled logs would not see it, and six queues of 8 MiB fill the buffers.
  So the queued bytes return to the shared budget at once, and the log gets a share of the second one.
- The bucket is not replicated. A new primary forgets an overdraft, which is worth one append.

## Size

`max_bytes` is compared with the policy's history window, measured from the configuration at each append. So a trim counts when the primary learns of it, before any file is deleted.

Counting all that the primary stores was rejected. Either an absent asynchronous standby, or an outage of the archive, would then stop writes, or the limit would have to drop holds,
and turn a quota into a loss of history. Both holds have limits of their own (`max_hold_bytes`, `archive_on_full`, and the disk's pressure). A member's own window does not count either,
or a failover would change whether the log is writable. The cost is that `max_bytes` is no strict bound on a disk.

A limit that no trim could get under is refused when it is set: one below two segments, or below `history_bytes` and a segment. A large checkpoint, or an earlier `segment_bytes`, can still make the
last segment larger than the limit, so a window that lies within the last segment is never refused.

The size is no reason of the primary's general block (`findRefusal`). That block defers retries and fences too, and the choice of synchronous standbys reads it.

The refusals reuse `overloaded` and `disk_full`, which released clients retry.
