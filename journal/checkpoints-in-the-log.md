# Deduplication state and term history live in the log

## Problem

A retry after a failover must return its original offset, even when the segment that holds the
original has been released or the new primary was seeded after it. So the table of producers has
to outlive the log that it was built from, reach new standbys, and be rolled back on truncation.
The term history has the same needs.

## Options

1. **A checkpoint file beside the log**, the first idea. Each node writes its own, seeding
   copies it, truncation rolls it back, and recovery has to match it to the log after a crash.
   That is a second replication protocol and a second crash-consistency problem. Not built.
2. **Every standby keeps the table up to date.** Promotion is instant, but every standby parses
   every entry, and truncation still needs a rebuild. Not built.
3. **The primary writes the table into the log as a batch, and a segment starts with it.** Chosen.

With 3 there is nothing to copy, roll back or match: a checkpoint is shipped, flushed, truncated
and repaired like any other batch. Segment boundaries become identical on all nodes, so a seed
always starts at a checkpoint. A standby never looks inside a batch. A new primary replays the
last segment, which is normally in memory. (That took 20 ms of each failover, so the likely
successor, and only it, later got option 2 as well: see write-path.md.)

The cost is log space: about 30 bytes a producer with one append in flight, once a segment. By
calculation that is 0.14% of a 64 MiB segment for 3,000 producers and 1.4% for 30,000.

## Expiry without a clock assumption

The table cannot grow forever: every run of `epochlog append` is a new producer. The usual answer
is a time window, after which a retry is silently stored again. That turns a long pause into a
wrong answer.

Instead the table keeps `ExpiredBefore`, an offset above every append that it has forgotten, and
each request carries `NotBefore`, a saved offset that the client knew before it first sent it. An
unknown producer with `NotBefore < ExpiredBefore` gets `expired`. The client knows whether an
earlier transmission went unanswered: if none did, it resends with the fresh offset in the reply,
and otherwise it reports the outcome as unknown. Clocks decide only when to forget.

The first version missed one case: after a failover with data loss, `NotBefore` can be beyond the
end of the log, so an append would be stored *below* it. That also gets `expired` now.

## Order

Each request says how many earlier ones its producer still has unresolved. The primary accepts a
sequence that follows the last stored one, or any higher one with nothing unresolved. One rule
gives three things: a refusal stops the pipeline behind it, a producer can abandon a sequence
without a message, and the table keeps only offsets that can still be asked for.
