# Checking the redo journal

> **Partly replaced.** A page of the journal now holds entries of several logs, and log can stay there for up to 10 s: see [shared-journal](shared-journal.md).

## Problem

With the journal, acknowledged log is for about 200 ms in a ring that is overwritten all the time, and in no segment. Its first version passed
every crash test, because none of them used it. [formats](../docs/internals/formats.md#journal) describes the file, and `wal/journal.go` states its rules.

## What reading it found

| Fault | Consequence | Cure |
|---|---|---|
| A truncation returned `ErrNoSpace`, "the log is unchanged", after its fence had reached one copy of the manifest. | The generation went on, and a restart voided all that it acknowledged later. It takes a full copy-on-write volume. | That error is final, as every other in a truncation is. |
| A journal write checked the paths of the journal and the segment, but not of the doublewrite file. | That file can have the only copy of the batch to which the pages chain. Once it was deleted, acknowledged pages could not be replayed. | Both kinds of write share one check. |
| Intact pages after a torn one stayed valid. | They returned after a second crash, if the torn batch had been flushed again meanwhile. The segments have a rule against that. | A start fences them. On a full volume, the next flush does. |
| A write waited only if the stored commit set *differed* from the current one. | After a set changed and changed back, the newest stored epoch could name a member that lacks saved records. So could a proposal whose end no node had stored. Witnesses that lost every disk restore from there. | A node remembers the last epoch that changed its role, and waits for that one. |
| Storing an ordinary epoch still counted as a flush in progress. | A member looked slow although no write waited. | It counts only toward a hung disk. |

An ordinary epoch that is lost with every witness disk, while every node that knew it crashes too, leaves the term and the commit set as they were.
Every saved record is then still on every member of the restored set. The simulator reads `node.json` at each write to check that; it does not restore witnesses from a node.

For the stale pages we also considered zeroing them. With blocks over 4 KiB they share a block with live ones, so that is safe only after a flush, which is too late.

## Tests

The crash tests run a second script, on a ring of eight pages. It wraps around, runs a flush and a journal write inside each other, truncates before and after `Stored`,
restarts, quarantines, and empties the log to append the same batches again. Each of its calls gets a crash, a crash of the recovery, a full copy-on-write volume,
an `Inspect`, and an error. The test of errors used to stop at the error. It now goes on writing unless the error is final, and only that shows the first fault above.

## Mutations

| Where | Broken rules | Unnoticed at first |
|---|---|---|
| `wal`: ring, generations, fence, replay, syncs, paths, `Stored` against `Durable` | 46 | 5 |
| `replication/flush.go`: order of writes, waiting for a role, stores, retries, hung writes | 19 | 4 |

| Unnoticed | Why | Test now |
|---|---|---|
| A start ignores the fence's generation | The ring always had a page of that generation. With a new journal, the fence would void every later write. | `TestNewJournalStartsAfterTheFence` |
| Older pages that are read first are kept | The fence voids them too. | `TestOlderGenerationIsNotReplayed`, without a manifest |
| The journal is not synced at a start | Replay copies it to the segments, unless the volume is full. | `TestPageThatAKilledProcessDidNotSyncIsSyncedAtTheStart` |
| A flush lowers `Durable` | Only the disk was checked. | The crash script |
| A page's checksum error is ignored | The mutation changes nothing: such a page has no body. | |
| A new term is not awaited | In the seeds that ran, the commit set changed with it. | `TestNewTermIsStoredBeforeItsLogUnlessTheDiskRefuses` |
| A disk that refuses `node.json` blocks writes | | The same |
| A flush is not repeated after a full disk | The next append requests one. | `TestFlushIsRepeatedAfterAFullDisk` |
| A failed store is ignored | `Maintain` ends the process a moment later. One seed failed, on an unrelated check. | `TestFailedStoreHaltsTheNode` |

## What is not shown

No test cuts the power under a real `RWF_DSYNC` write; `vfs` shows only that the kernel reads the flags. If a start cannot read any page of the newest generation,
it reuses that number, and pages that become readable again could end a later replay early. That is damage above the saved point, and counts as a torn tail.

## Simulator

Seeds 700000 to 702499 ran with rings of 8, 64 and 256 KiB: a million journal writes, 135,000 of them during a flush, and 5,500 processes that ended with log in the journal alone.
No check of saved log, durability or recovery failed. Four seeds failed in the accounting of history, and three others did with the journal disabled.
One of the four was the scrub's: after a restart with a damaged checkpoint, it never cleared a suspected segment.
