# Segments, recovery and damage

## Problem

After a crash, an invalid batch is either an unfinished flush, which must be dropped, or damage to saved log, which must be
reported and repaired. Sectors of one flush reach the disk in any order, so a valid batch after an invalid one proves nothing.
Recycled and truncated files hold stale batches with correct checksums. And start-up, seek and memory must not grow with
160,000 segments.

## Decisions

The alternatives here were rejected by reasoning, and not built.

**A hint separates the two cases.** About once a second the node stores a point that is saved and durable. Below it an invalid
batch is damage, and above it a torn tail. Storing that point with every flush would be exact, but adds a second write to the
commit path. The price is that corruption of the last second of log looks like a torn tail. The replication protocol already
assumes that any restarted disk may have been rolled back.

A point alone is not enough. If the batches just before it are damaged, the log's last checksum and any term that started there
are unknown. With a term missing, the primary would compute a common prefix below the saved point, and the node would halt.
So the hint also holds the checksum, the last 128 terms, and the names of the first and the saved segment.

**Both copies of the hint are always written.** Alternating between two slots needs half the flushes. But a flipped bit in the
newer slot would revive the older one, and that may describe a truncation, which would then be applied to newer log.

**A file gets its name last.** The first batches of a segment go into a spare, which is flushed and then renamed. A named
segment therefore starts with a durable checkpoint, and all earlier log is durable. Starting a segment costs up to two more file
flushes and one directory flush, once in 64 MiB.

**File names are the manifest.** They give each segment's position, offset and age, and its predecessor's position, which shows a
missing file. A manifest file would be one more structure to keep consistent with the directory.

**The index follows the segment's last batch.** Headers carry their own position, so a binary search of the file would need no
index. But it would have to scan through a 35 MiB batch, and a payload could imitate a header. The index has one point for each
64 KiB, and is rebuilt by a scan if it is damaged.

**Truncation erases, and records its intent.** The checksum chain does not stop stale batches: if B and C are truncated and the
same B is appended again, C chains to it. So truncation and recovery overwrite later batches with zeros, which also keeps the
blocks allocated. A truncation that removes files first stores its end in the hint, and recovery completes it. Deleting from the
last file to the first would need a directory flush for each file. The hint's first segment does the same for release.

## Mistakes

- The first version recycled released files that it found at start-up. Such a file may already have been a spare, have received
  a new segment's batches, and have got its old name back in the crash. This was found by rereading the code;
  `TestUnnamedSegmentIsNotRecycledAfterCrash` reproduces it. Those files are now deleted.
- Two faults in the use of space are in [flush-path.md](flush-path.md).

## Evidence

`TestCrashAtEveryCall` crashes before each of the 357 file system calls of a workload that has every kind of write. It recovers,
compares, appends the batch that was lost, and crashes again. It passed with 100 outcomes for each call (`-crash-seeds 100`), and
the model test with 4,000 sequences (`-rapid.checks 4000`). Each of the eight fuzz targets of `wal`, `vfs` and `record` ran for
only 25 s, and found nothing.

We then broke 25 rules, one at a time. Five went unnoticed, and got the tests marked as new.

| Broken rule | One test that failed |
|---|---|
| Flush does not sync | `TestHintSurvivesTheLossOfOneCopy`, and 19 others |
| No directory sync after naming a segment | `TestLogMatchesModel` |
| A segment is named before it is written | `TestCrashAtEveryCall` |
| A failed sync can be retried | `TestFailedSyncIsNeverRetried` |
| Repair, truncation and the hint skip their last sync | `TestErrorAtEveryCall` |
| Recovery does not rewrite the tail | `TestErrorAtEveryCall` |
| Recovery does not sync the directory | `TestCrashAtEveryCall` |
| Recovery ignores the hint | `TestDamageInEveryBatchIsReportedAndRepaired` |
| Recovery erases only the first stale header | new: `TestBatchAfterATornOneDoesNotReturn` |
| The scan ignores a batch's position | new: `TestBatchOfARecycledFileIsNotLog` |
| Truncation erases only the first header | `TestCrashAtEveryCall` |
| Truncation stores no intent | `TestCrashAtEveryCall` |
| Truncation does not lower the hint | `TestLogMatchesModel` |
| The copies of the hint share one sync | new: `TestCrashWhileStoringALongHint` |
| A file is deleted before the hint releases it | new: `TestReleaseDuringMaintainLeavesNoGap` |
| Maintain never stores the first segment | `TestReleaseIsPacedAndReturnsSpace` |
| Spares are kept when the log is emptied | `TestReleasedSegmentDoesNotReturnAfterReseeding` |
| Released files are recycled after a restart | `TestUnnamedSegmentIsNotRecycledAfterCrash` |
| Reads from disk skip the checksum | `TestDamageInEveryBatchIsReportedAndRepaired` |
| A reader takes a concurrent truncation for damage | new: `TestReadThatOverlapsAChangeReportsNoDamage` |
| Quarantine does not copy a partial segment | `TestQuarantineHoldsExactlyTheRemovedLog` |
| Quarantine does not sync its directory | `TestCrashAtEveryCall` |
| The cache evicts unflushed log | `TestGetStateDoesNotAllocate`, in its setup |
| A cache chunk is reused while referenced | `TestConcurrentUse` |
| Repair leaves the writer's copy of a damaged block | `TestDamageInEveryBatchIsReportedAndRepaired` |

## Cost

`go test ./internal/wal -run '^$' -bench 'Open|Truncate|Cold/seek'`, three runs at load 39, on the disk of
[flush-path.md](flush-path.md), whose small flush takes about 0.4 ms:

| Operation | Result |
|---|---|
| Close and open 160,000 segments, the last with 60 MiB and the others empty, directory cached | 407, 378, 357 ms |
| Heap with 160,000 segments, without the cache | 7.2 MiB |
| Seek in a segment outside the page cache, p50/p99 | 0.54/1.6, 0.34/0.8, 0.38/1.0 ms |
| Truncate 256 KiB | 1.0, 0.6, 0.6 ms |

## Limits of the first version

Known damage and the scrub's position were kept only in memory, so each start forgot the first and began a new pass. Both are
now stored; see [dependency-audit.md](dependency-audit.md#defaults).
