# Named consumers

## The problem

An ordinary trim ended a stopped reporting program with `released`, because the cluster did not know its readers.
A consumer needs a cursor that survives a failover, a hold with a limit, and a cheap commit: 10,000 consumers that
each commit once a second should raise the writers' p99 by at most 10%. A log without consumers must not change.

## Where the cursors are

| Option | Verdict |
|---|---|
| In the configuration | An epoch for each commit, and every node gets every cursor with each epoch. |
| In the retention ledger | It is sent without an acknowledgement and stored once a second, so a commit would not be durable. |
| Records in the log | They take offsets, and readers would see them. |
| **Entries without records, repeated by checkpoints** | Chosen. Replication, the replay of the last segment and the archive need nothing new. |

A released Go client takes a new kind of batch for corruption, and counts the records in any payload. It does skip an entry
with an empty payload, which until now only released a producer. So a consumer's state is cut into pieces of 16 bytes, in the
producer's field of such entries. That costs 4 bytes for each 16. Each commit has the whole state, so there is one form to replay.

An entry takes no offset, so its waiter compares positions. Such entries also end a segment, so a segment may have no record.
At first only a batch with a record did. Then 28,800 commits on an idle log made a segment of 5.3 MiB at a `segment_bytes` of 128 KiB.
No window or limit could release it, and the archive ignores an object above 2 GiB. Refusing commits would have stopped the consumers of an idle log.

A change of term could already leave one segment without records in the archive. Two cases were new:

- The search for the last object stopped inside a run of 16 or more, since it probes by offset. It now lists the rest.
- The archive does not list a segment that ends at offset 0, so the first segment still needs a record. Before that record nothing can be committed; only creations, resets and deletions extend it.

## What the configuration has

- `HasConsumers`, set by one epoch before the first consumer. A new primary knows no cursor until its replay ends, and must
  release nothing meanwhile. Without the flag every log would wait so, also one whose last segment is damaged.
- `ConsumerFloor`: a consumer below it has no hold. The first design logged a dropped hold as an entry. But a hold is dropped when a disk is about to fill, and
  if it fills first, no entry can be saved and nothing is ever released. An epoch needs no space on the nodes, and is in `history`.

## The hold

`retention.Decide` gets one offset: the lowest cursor, including the one that each unsaved commit replaces. It lowers every node's `KeepFrom`,
and `SharedFrom`, so that new members fetch the log and the guard for last copies covers it. Nothing is left to the archive, which is
simpler and costs disk. A consumer may start only where no limit already sent lets a node release: inside the policy's window, or inside a hold.

A trim hides records at once, so the nodes must know which stay readable. A flag on the read was rejected: any reader could set it, and
get all trimmed log that is not yet deleted. The directory carries the held offset instead, and any read at an offset reaches those records, as it reaches
archived ones. Released clients and HTTP need no change. A node without a directory of its epoch says `unavailable`, not `released`.

## Overrides

The first guess was that a cursor's term would detect an override, as it does for a reader. It cannot: the override also removes the commits that
follow the lost records, so the stored cursor is always valid, and the consumer would skip nothing but keep the effects of lost records.
Each state has the term in which it was written, and any later forced term makes the consumer diverged, even if nothing was lost.
It also had a hash of the cluster, for restores, until a test showed that a restore writes a new checkpoint, and so has no consumers.

## The cost of commits

An entry waits for the next append's batch, or else for the next tick (10 ms), so commits cause at most 100 flushes a second.

`BenchmarkWritersBesideConsumers` in `test/httpapi` alternates three rounds with and three without 10,000 commits a second, from 100 clients.
The writers have 256 connections. Each cell is the p99 of the three rounds, in ms.

| Commits go over | Machine | Records/s | Without | With |
|---|---|---|---|---|
| HTTP | 32 idle cores, flush 0.14 ms | 40,000 | 4.3, 3.8, 4.1 | 853, 20.8, 13.8 |
| | | 2,000 | 0.87, 0.94, 1.16 | 8.9, 10.8, 10.0 |
| Native frames, a pooled connection for each commit in flight | 6 cores that other programs saturate | 40,000 | 85, 79, 127 | 658, 4,714, 1,149 |
| | | 2,000 | 15, 17, 12 | 301, 604, 392 |
| **Native frames, pipelined on one connection** | the same | 40,000 | 649, 2,216, 1,273 | 298, 1,860, 268 |
| | | 2,000 | 48, 17, 15 | 26, 30, 24 |
| The same, at `25e30af6`, run 1 | 32 idle cores, flush 0.14 ms | 40,000 | 2.96, 3.33, 2.48 | 3.54, 18.59, 3.77 |
| | | 2,000 | 0.85, 0.80, 0.92 | 1.22, 1.06, 1.20 |
| Run 2 | the same, flush 0.10 ms | 40,000 | 2.62, 2.99, 2.75 | 2.60, 3.80, 3.57 |
| | | 2,000 | 0.87, 0.80, 0.95 | 1.12, 1.14, 1.15 |

HTTP was the first guess, since it needed no new message, and missed the goal by a factor of 5 to 10. The likely causes are the garbage of each request on the primary, and that of the
benchmark's own process, which now collects only between rounds; neither was profiled. The pool then collapsed. The likely cause is that a delayed commit makes the next one open a connection, whose handshake delays more.
One connection for each client ended that. The rows on 6 cores are dominated by the other programs.

**The goal of 10% is missed.** On idle cores, the median p99 of both runs rose by 28% (0.8 ms) at 40,000 records/s, and by 33% (0.3 ms) at 2,000. The runs' own ratios were 1.28 and 1.30, and 1.41 and 1.31.
The median p50 rose from 1.12 to 1.25 ms, and from 0.46 to 0.57 ms. Every round with commits reached 9,987 or more a second.
The guest's CPUs waited 17 s for the host in run 1, which has the round of 18.6 ms, and 0.4 s in run 2. The increase was not profiled. The consumers share the nodes' machine, so part of it may be their own CPU use.

## Checks

`sim.TestRandomFaultsWithConsumers` adds consumers to the ordinary plans. It found one bug: the status charged nobody with the log that an unsaved commit still held.

1,500 further seeds passed after that. Runs without consumers take the same number of steps as before (105 seeds of four sweeps).

Each of these planted errors fails the consumers' tests in `test/sim`: no `KeepFrom`, no `SharedFrom`, a release for an unsaved commit, a release by a new primary before its replay,
an answer before the entry is saved, a checkpoint without consumers, and no divergence after an override. Only scenarios find the second and the last, not the 40 random seeds.
