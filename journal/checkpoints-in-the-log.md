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

## The stall at each checkpoint

A producer stayed in the table for an hour, so 25 runs of `bench` with 3,000 connections left checkpoints of 2.2 MB. I expected the cost to
be the primary's encoding. It was mostly elsewhere. `go test ./internal/replication -run '^$' -bench CheckpointStall -benchtime 15x`
times each event that holds a state machine. Ranges of three alternating runs, in ms, on a memory file system (CPU time only):

| Producers | Primary writes it | Successor's longest tick, before | after | Longest single add, before | after |
|---|---|---|---|---|---|
| 3,000 | 0.09–0.14 | 0.58–0.68 | 0.26–0.30 | 0.09–0.10 | 0.10–0.15 |
| 30,000 | 0.95–1.3 | 8.6–10.2 | 0.68–0.88 | 6.1–6.8 | 3.1–5.7 |
| 300,000, of which about 70,000 stay | 2.1–2.9 | 20–22 | 1.1–1.5 | 27–29 | 12–13 |

- **The successor parsed each checkpoint in one tick**, with an allocation for each producer and a new map. It is a synchronous
  standby, so commits waited. It now restores 4,096 producers a tick, into the previous table's memory.
- **Eviction sorted the table and rebuilt the map.** It now bisects for the cutoff and removes entries in place. The remaining
  12 ms was not profiled; growing the slice is in that column too. Removal in place scatters the entries, which is probably why writing a
  checkpoint got about 0.3 ms slower. A linked list in order of use was considered and not built: encoding would chase pointers.
- **A closing client releases its entry.** After three runs of `bench` with 1,000 connections and 50 of `append`, the checkpoint
  has 84 bytes, not 75,084.
- **A segment is at least four checkpoints long**, so they take at most a fifth of the log. The default of 64 MiB is never extended.

On three real nodes at 40,000 records/s of 1 KiB from 64 connections, with segments of 16 MiB and producers that are never released: the
longest gap between commits within 100 ms of a checkpoint, as the median and range of eight checkpoints, and the run's p99. One run each.

| Producers | Gap before, ms | Gap after | p99 before | p99 after |
|---|---|---|---|---|
| 3,000 | 2.7 (1.9–3.7) | 3.5 (2.0–4.2) | 5.5 | 5.3 |
| 30,000 | 13.0 (6.9–14.8) | 6.3 (3.2–11.5) | 15.4 | 11.2 |
| 300,000 | 29.0 (18.4–44.5) | 8.3 (3.6–10.8) | 39.7 | 10.4 |

With 64 MiB segments, three alternating runs on a noisy machine gave p99s of 30, 28 and 31 ms against 32, 21 and 16 for 300,000, and 8.4, 12.9 and 12.5
against 7.6, 19.5 and 14.2 for 30,000, which is no gain. The flush latency was 0.24 to 0.39 ms in runs just before and after. What remains is writing,
shipping and flushing up to 2 MB in line. Removing that needs checkpoints spread over the segment, which is a new format.

### Why a release is safe

The obvious release is an early expiry: drop the entry and raise `ExpiredBefore`. That keeps `ExpiredBefore` near the end of the log, so
an HTTP producer that was obtained a moment ago would be `expired`, and a first append that is retried across a failover would end as unknown.

A release therefore leaves `ExpiredBefore` alone, and is sent only if the client has had a result for every transmission on every
connection. No copy can then arrive. A client that lost a request in a failover keeps its entry for the hour, as HTTP producers do.
The release is not logged: a successor that keeps the entry until it expires is merely conservative, so the stored format is unchanged.
With the condition removed, `TestDelayedDuplicateOfAClosedProducerIsNotStored` and seed 276 of the quick set both store a record twice.
