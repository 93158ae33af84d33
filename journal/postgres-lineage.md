# Proving that a server continues the log

> **Partly replaced.** A slot no longer counts as proof: see [postgres-retained-commit](postgres-retained-commit.md).

## Problem

A copy that has written other rows of the same lengths, and recycled them, has WAL that equals the database's from there on, apart from times. If it attaches, a restore from an earlier backup mixes both servers' rows.
A common commit rules that out, since it has the time in microseconds. But an idle database has no recent commit, and its restores must attach. So the receiver had six grades of evidence, and accepted:

- an equal checkpoint, whose time is in seconds, with the end of a backup, with three equal segments, or after a fence;
- 16 MiB of equal WAL, or all WAL that the log had;
- segments that `restore-wal` had copied from the log into a standby's backup, on the strength of an equal checkpoint.

A test now attaches a diverged copy through each of the first four. An [earlier attempt](bugs/bug-equal-checkpoint-admits-copy.md) to drop such rules was undone, because it refused the restores of idle databases.

## Decision

Make the evidence instead of lowering the bar. Every backup and standby has the WAL from its last checkpoint on. So the receiver sees to it that a unique record lies in the segment of the last checkpoint or later,
and within the last two segments. The comparison then has one result, a common unique record or none. The grades and the copying of segments are deleted.

| Marker | Verdict |
|---|---|
| A random value through `pg_logical_emit_message` | Logical decoding delivers it to the user's consumers, and its privilege is often revoked. It would be a new kind of proof. |
| **An empty transaction with an ID** | Chosen. Its commit record is the proof that already counts, also through `pg_last_xact_replay_timestamp()` on a standby that has recycled it. The WAL writer flushes it, so it arrives up to 600 ms later. |

| When | Verdict |
|---|---|
| After every checkpoint | A marker is activity, so an idle server would never skip a checkpoint again. |
| In every segment without a commit | With `archive_timeout`, each marker causes a switch, and each switch a marker. |
| **If a checkpoint's segment has none, or two segments in a row** | Chosen. Without `archive_timeout` an idle server settles. With it, up to two segments are switched for each `checkpoint_timeout`. The second condition covers a bulk load that is longer than `wal_keep_size`. |

The receiver reads record headers only until the current segment has a unique record, and after it has started the append, so a busy database pays for one message in each segment.

The bound of 16 MiB on the comparison remains only where the slot proves all earlier WAL. It used to count as proof by itself, also for a snapshot that had the slot and differed before those 16 MiB.

## What remains

**A copy that replays the database's later WAL.** A record names its predecessor only by position, and its CRC covers only itself. After records of equal lengths, the copy can therefore replay any later commit, a marker too.
Its WAL, its history file and its replay time then equal a genuine standby's. The difference is in data files, of which the log has no digest.
Refusing each server that has recycled some of the log's WAL would refuse nearly every failover. `TestPostgresCannotTellACopyThatHasReplayedALaterCommit` shows the case.

**A genuine server that has recycled the last commit and restarted** is in the state of a diverged copy, so any rule that admits the one admits the other. It is refused, and `wal_keep_size` prevents it, which [`restore-wal` requires](bugs/bug-recovery-recycles-its-proof.md).

**A backup whose database is lost before the marker arrives** has only a checkpoint. The previous backup replays that WAL and an earlier marker.

## Review by an independent model tester

| Claim | Result |
|---|---|
| No system can detect a copy that replays later WAL | It holds for every check of WAL and metadata. The receiver's role can read the data files, with `BASE_BACKUP`, and a backup with the log determines them. But that comparison is a complete restore, which makes the standby needless. It stays a limit, with that argument. |
| No system can admit a genuine server that has recycled the last commit | True of that state, but the state is avoidable. `restore-wal` and `fence --dsn` run before the recycling, and could refuse a server without `wal_keep_size`, as `postgres restore` avoids it by adding the setting. It is a known issue again. |
| Only an accepted server has the slot | [False](bugs/bug-copied-slot-admits-copy.md). |
| PostgreSQL 19 has the checkpoint's time at offset 72 | It agrees with copies of `pg_control.h` of versions 1902, 1903 and 1905. No such server was run. |
| The backups of 14876c23 still attach | An idle database's backup did, since the upgraded receiver wrote a marker. If the database was lost before the upgrade, it was refused, and the previous backup attached. The refusal now says so. |
| The marker's cost when idle | With `archive_timeout = 5s` and `checkpoint_timeout = 30s`, 7 segments in 100 s, which is two for each checkpoint. 14876c23 switched 3 in the 80 s after a backup. |
| Its cost under load | `pgbench -N` with 8 clients gave 1958, 1985 and 2139 transactions/s, alternating with 2150, 1997 and 2211 for 14876c23. That compares whole builds, on three cores of an overloaded host, without a measured flush latency, so it rules out only a large cost. |
