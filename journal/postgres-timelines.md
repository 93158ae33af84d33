# PostgreSQL's timelines

> **Partly replaced.** [postgres-lineage](postgres-lineage.md) replaced the rules of "What proves that a server has the log's WAL".

## Problem

On 9caaa5da337e, four sequences of ordinary actions gave wrong rows without an error. A stock `archive_command` gets the first two right.

| Sequence | Result |
|---|---|
| A failover, then a point-in-time recovery to before it | An old backup opened with the abandoned rows, a new one did not start, and replicas showed the abandoned rows. |
| A second point-in-time recovery | The same, or with `recovery_target_timeline = 1` the server could not attach at all. |
| Two copies become timeline 2, and each switches its segment | Both attached. A restore lacked the second one's commits. |
| A test restore on a listed host, while the idle database restarts | The test restore took over, and its deletes were in the next restore. |

Each test had followed one sequence that its author had thought of, and the code was as narrow: it took the log for one line of timelines whose switch points ascend.

## What PostgreSQL's source says

- `StartupXLOG` names `recoveryTargetTLI` as the new timeline's parent, not the timeline on which the replay ended. So the switch points descend whenever the target precedes the
  latest timeline's start, which is the default case of a second recovery.
- `tliOfPointInHistory` searches from the newest entry. An LSN belongs to the newest timeline that begins at or before it. `XLogFileReadAnyTLI` applies that to segments, and
  **falls back to the parent's file** if one is missing. "Not found" for a timeline's first segment therefore replays abandoned WAL, and must be an error.
- A walsender streams an old timeline up to its *written* switch point, whatever its file holds there, and opens the next timeline's file for the last segment.
  So the receiver cuts the stream itself, and asks for each segment under the timeline that names the server's file.
- `ValidXLogRecordHeader` checks `xl_prev`, and recovery takes a mismatch for the end of the WAL. Nothing else chains records: a CRC covers one record.

## Decisions

**The log holds a tree.** Its order, by timeline and LSN, needed no change, and every section already had its timeline's history file. A segment is composed from the history of
the timeline that names it, so abandoned timelines stay restorable, and what 9caaa5da337e stored after a fork reads correctly. The price of that order: the log cannot add to a timeline
that it has left. A server that needs that is refused, and told to restore from the log.

Rewriting history files with ascending points was rejected. PostgreSQL copies the parent's file into each child's, so the log and its servers would disagree on what a timeline is.

### What proves that a server has the log's WAL

| Option | Verdict |
|---|---|
| The log's last record (before) | It may be padding, and nothing was compared at a new timeline. |
| The last WAL record that is not padding | Two copies that insert rows of equal length write the same switch record, `xl_prev` and CRC included. The tests do that on purpose. |
| The whole last segment | It may hold only a switch, and costs 16 MiB at each failover of the log. |
| **Backward to a record with the time in microseconds** | Chosen: a commit, or the end of a recovery. One server wrote it at one moment, so all before it is shared. It is nearly always in the last 128 KiB. |

Padding is not compared at all. A standby replays a segment switch before it has received the rest of that segment, so after a promotion its file can hold a recycled segment's
bytes there. My first version would have refused that server as diverged.

If either side has no more WAL before such a record, these count, in this order:

1. A checkpoint record, which has the time in seconds, or 16 MiB of equal records. Without that bound, a failover during a bulk load would compare all of it.
2. The slot. Only an accepted server gets one, no backup or standby copies it, and it retains all WAL that the receiver has not confirmed. This is the usual proof after
   a segment switch, when the server may recycle the log's last segment. The slot used to be created first, which also made every refused test restore retain WAL forever.
3. For a new timeline only: the log has no more, and all that it has is equal.

Otherwise the server needed `--allow-fork`, which [no longer overrides this](bugs/bug-unproven-server-attaches.md). A difference is refused with or without that flag.

The first version of rule 3 took any equal bytes, or a first record whose `xl_prev` is the log's last record, because a restored server has no slot. An independent check then attached
the child of a second server that had written records of equal lengths and recycled them, without any flag. A restored server has `wal_keep_size`, and so better evidence, which made that rule unnecessary.
What remains is such a copy with the flag, or one that also wrote the same checkpoint in the same second.

### Who may take over

While the database writes nothing, a copy has all of its WAL, and no comparison can tell them apart. Only the operator's intent can.

| Option | Verdict |
|---|---|
| Every new timeline needs a fence | It breaks the documented restore, and a planned switchover. |
| Wait some time for the old server | A crash recovery takes any time. |
| Store the source's address in the log | `localhost` is every host's address, and a restore in place has the old one. |
| **A fence, a clean switchover, or no other candidate** | Chosen. The receiver has no other candidate if its other hosts answer as standbys, and no other receiver has streamed since the timeline began. |

The first version accepted any server once a fence was in force. A test restore could then win between Patroni's fence and its promotion. So a fence for a replica stores that
replica's clock, and admits only a standby that was promoted later. The log's own timestamp would have needed no new record, but a skew of 100 ms would then block a failover.
A fence without `--dsn` at first still admitted any server that had the whole log, as the way to put a restore into service. But the docs say to fence *before* a restore, and a listed
test restore then took over at once. Such a fence now stores the clock of its own host, usually the replica's, and admits the same promotions. A restore is named by listing only its host.
Naming it in the fence was rejected: two restores that end in the same second have the same history file and first record.

A file copy that starts without a recovery stays on the timeline. It has no slot, so the last condition applies to it too. A snapshot of the file system has the slot, and cannot be told apart.

### Seams that are already stored

A restore follows the first record of each segment, and of each timeline, back to the record that it names. If that does not end there, the recovery aborts, unless it starts after the seam.
The search now finds a range within a section, so this reads a few hundred KiB instead of the previous segment. Where both servers wrote records of equal lengths, nothing shows the seam.

The check costs a few round trips, which read-ahead mostly hides. `TestRestoreComparison -restore-transactions 32000` read 17 or 18 segments, alternately with both builds, at a load average above 100.
The flush took 0.14 to 0.69 ms, except for 20 ms in the new build's second local run. Its other changes to restores are in these figures too.

| Reading alone, s | 9caaa5da337e | With the check |
|---|---|---|
| A local standby | 0.75, 0.87, 0.95 | 0.90, 1.80, 0.86 |
| A standby 40 ms away | 1.17, 1.37, 1.23 | 1.38, 1.63, 1.39 |

By hand, with the nodes and receivers of 9caaa5da337e and only `restore-wal` replaced: after two point-in-time recoveries, an old and a new backup both restored the right rows.
After two servers had shared timeline 2, the recovery aborted at the seam.

## The test against a stock archive

`TestPostgresAgreesWithAStockArchive` compares three things after each random action: the rows that were committed, a restore from the attached servers' `archive_command`, and a restore from the log.

The test of `b668629`, copied into 9caaa5da337e, with seeds 1 to 3:

| `-oracle-actions` | Failures |
|---|---|
| `recovery,promotion,backup`, 14 steps | One restore with the rows `[1 2 3 5 6 7 8]` instead of `[1 2 3 5 15]`. Two recoveries to an older timeline that could not attach. |
| `twins`, 6 steps | Each accepted the second server. |

It then found a fault that reading had not, in its second seed. The database crashed inside a record that crossed a segment's end. A replica of `postgres serve` had read the first part, and
waited for the next segment on the new timeline, which had not grown that far: on a quiet database, for hours. `postgres serve` now withholds a record until the log has all of it, up to 32 MiB.

My first version of that cut the stream after a page's header. PostgreSQL then reads a record of zeros, stops its walreceiver, and never starts another, because it has already received
the position that it waits for. The next run of the test found that too.

Since those two fixes, 24 seeds of 24 or 36 steps have passed: 144 steps on PostgreSQL 15, 216 on 17 and 312 on 18. Twelve of those seeds also used `postgres restore`.
