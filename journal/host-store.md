# One store for the logs of a host

> **Partly replaced.** [many-logs-interfaces](many-logs-interfaces.md) replaced `node.json` and the single configuration. [host-state-machine](host-state-machine.md) now creates, stops and deletes the replicas.

## Problem

`Host` embedded its one replica. That replica had four goroutines, a timer, an event queue, a journal, a 96 MiB cache, its own count of free space and
`node.json`. A second log would have doubled all of those, and two counts of free space would each have promised the whole volume.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the journal? | It stays in `log/`, and further logs are subdirectories of that. No format changes. | In the data directory: `log/` could then be moved or deleted without the newest records, and it needs a migration. |
| Whose generation? | Each log's own, with the fence in its manifest. | One for the ring: a truncation of one log would have to flush all. |
| How do logs share a write? | Each encodes its pages, and the committer joins neighbors in the ring with a copy. One log copies nothing. | A write for each log in flight: as many flushes as logs. |
| Who frees the ring? | The committer asks the log of the oldest write, so the ring has no lock. | Flushes that report to the ring would contend with commits. |
| The cache | Maintenance gives equal capacities to the logs with open files, and the remainder to idle ones. | A shared LRU list puts a lock into each append. |
| Free space | One atomic count of appended bytes, and a limit for each log that maintenance refreshes. | One limit: a segment's preallocated end is free for its own log only. |
| Identity | One `node.json` with an entry for each log. Concurrent stores share a write. | One configuration for all: a log's ledger must be stored in the same write as its epoch. |
| Idle files | `Log.Suspend` closes them after 10 s. A closed file remembers its inode and birth time, so the check for deleted files and journal writes go on. | Reopening before the first write would delay it. |

Sharing adds two rules to [those of the journal](journal-safety.md). A start on a full volume does not know where a log's replayed pages are, so the ring takes
nothing until every log has stored them. And writes reach the disk in order: a late write whose log a flush has overtaken could overwrite another log's pages.

## Checks

- A crash script of two logs with equal first batches, so that a page of the wrong log would chain. It joins writes, truncates, restarts and suspends, under all the crash tests.
  It found that a log whose creation was interrupted kept the whole store from opening on a full volume. A start now skips it.
- 29 rules were broken on purpose, and 27 caught at once. Pages of an ended generation that stay reserved, and a reopened file that forgets its size, each got a test.
- In about 30% of the simulator's seeds, each store has a second, unreplicated log. Seeds 900000 to 901499 pass, with 28,632 joined writes.
- Seed 74 once failed the check of copies, without a disk fault: a joining standby released the last copy of a range 62 ms after a member with an `until_trim` window was added.
  That was a race in retention, not in the store: the report of a member that had copied offered log was stale.

## Speed

`benchmarks/compare.py`, three alternating runs of 3 s against `d519615`, on 32 cores with a flush of 0.12 to 0.19 ms.

| | Before | After |
|---|---|---|
| `separate-single`, p50 in ms | 0.50, 0.47, 0.46 | 0.50, 0.48, 0.45 |
| `polled`, p50 | 1.05, 0.85, 0.94 | 0.94, 0.92, 1.13 |
| `polled`, p99 | 4.96, 1.73, 2.29 | 1.87, 1.83, 2.17 |
| `batched`, thousand records/s | 717, 781, 787 | 721, 759, 779 |
| `batched`, p99 | 36.6, 34.2, 35.3 | 41.8, 39.5, 34.5 |

The runs vary by more than 5%, so they cannot exclude a loss of that size. Several logs were not timed. We expected less code, and got more.

## What many logs still need

- Witnesses know one log. A further replica follows the configuration of `default` and sends no report or proposal, so **its failover is not safe**. Only tests create one.
- The archive, location announcements, receivers, HTTP, metrics and `inspect` serve `default`. A further replica would use the archive's objects of `default`.
- The host's timer still ticks an idle replica every 60 or 200 ms, because heartbeats are per log. An idle log keeps its spare segment.
- The set of replicas is fixed at the start. Each append takes at least a page of the ring, and one log whose flush hangs stops the ring for all.
- Without birth times in the file system, a closed file that is deleted and created again with the same inode number passes for the old one.
