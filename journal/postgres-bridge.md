# Carrying PostgreSQL's WAL

> **Partly replaced.** [postgres-timelines](postgres-timelines.md) and [postgres-lineage](postgres-lineage.md) replaced the check of which server may continue the log, and [postgres-restore](postgres-restore.md) the rule for the exit status of `restore-wal`. [postgres-attach](postgres-attach.md) moves the receiver into the log's primary.

## Problem

A returned `COMMIT` must be restorable from any standby, whatever happens to the receiver. `restore_command` is a new process
for each file, and PostgreSQL takes almost any failure of it for the end of the WAL.

## What PostgreSQL's source says

- `RestoreArchivedFile` aborts recovery only for a signal or an exit status above 125. A usage error and a Go panic both exit
  with 2, so `restore-wal` maps flag errors to 200 and makes a panic raise SIGABRT.
- A walsender may send WAL of an old timeline beyond the point where it was left, ending inside a record.
- `SyncRepReleaseWaiters` ignores a standby whose flush position is 0. pglogrepl replaces a zero flush position with the write
  position. The receiver sends its own message with the saved position in all three fields, which also makes
  `synchronous_commit = remote_write` safe.
- From version 18, `ReplicationSlotAcquire` refuses an invalidated slot with SQLSTATE 55000, where 15 to 17 stream from it or
  report the missing segment. The receiver had no case for that code and would have retried forever, with commits waiting. It now
  drops the slot, and then continues or reports the gap. A logical slot (0A000) is a permanent error too. Both were found by
  rereading the source, not by a test.
- `KeepFileRestoredFromArchive` flushes each restored segment before its replay.
- `XLogFileReadAnyTLI` asks for a segment on the newest timeline that has begun by then, so the requests of a recovery are
  consecutive except at its start, its end and a timeline switch.

## Decisions

**A new timeline is stored from its branch point.** `pg_receivewal` streams it from the start of the segment. Here that would
lose commits: if the receiver died in between, recovery would prefer the new timeline's short segment to the old one's longer
one. `restore-wal` composes such a segment from its ancestors instead.

**Each segment starts with the timeline's history.** A history stored once would be trimmed away. A skipped timeline number
gets a placeholder, because PostgreSQL stops looking for the latest timeline at the first missing number; a test skips one.

**The primary confirms the end.** A lagging standby would end recovery early without an error. `--allow-stale` is the explicit
way to do without.

**A fork needs consent only if it abandons a whole WAL record.** Every recovery may leave a partial record behind, so refusing
all forks would obstruct the normal case, and accepting all would let a test restore hide production's commits.

**The receiver streams the log's last record again and compares it.** System ID, timeline and LSN all match for a file copy
that was started without recovery and has since written different WAL. That record proved too little; see [postgres-timelines](postgres-timelines.md).

When the receiver was changed to report WAL as soon as it was received, `TestPostgresRestore` failed: commits did not wait
while the log was frozen. The tests pass on PostgreSQL 15.18 and 18.6.

## Commit speed, first version

`go test ./test/postgres -run TestPgbenchComparison -v -pgbench 4s` with PostgreSQL 15.18, three alternating rounds, everything
on one disk whose 8 KiB flush took 0.13 to 0.35 ms. The load average was 35 to 39 on 32 cores, much of it background load.

| Clients | Two native standbys, transactions/s | Mean COMMIT, ms | epochlog, transactions/s | Mean COMMIT, ms |
|---|---|---|---|---|
| 1 | 278 to 310 | 1.9 to 2.1 | 200 to 212 | 3.2 to 3.3 |
| 16 | 3,252 to 3,846 | 2.1 to 2.7 | 2,514 to 2,824 | 3.3 to 3.7 |
| 64 | 6,368 to 7,124 | 2.5 to 2.7 | 4,824 to 5,728 | 3.3 to 3.9 |

That is 68 to 82% of native; two earlier runs gave 58 to 91%. PostgreSQL sends WAL only after its own flush, so nothing
overlaps. A native standby then costs one round trip and a flush. The bridge costs three round trips (walsender to receiver,
receiver to primary, primary to standbys) and a flush, and each wakes two threads. The receiver adds no hand-off of its own.
Running a single client with `GOMAXPROCS=1` saved 25 to 40 µs of a 0.5 ms append, too little to adopt. The next step would be
to run the receiver inside the log's primary, which removes one round trip but no longer uses only the public client.

## Commit speed: what the receiver costs

The receiver already ran to completion: the goroutine that reads WAL writes the append, and the one that reads the result writes the
status. Yet it made 6.4 context switches for each commit. `perf trace` showed why: every call through `net.Conn` on PostgreSQL's socket
woke the runtime's monitor thread with a futex, before the call. And pgx reads 8 KiB at a time, so a page image took two reads.

| Change | One client: CPU µs and switches for each commit | 16 clients: the same | One-row insert, median µs | 16 clients, transactions/s |
|---|---|---|---|---|
| Before | 477 to 574, 6.4 | 185, 3.3 | 2,155 | 2,422 |
| Raw system calls on that socket (kept) | 302 to 407, 2.2 | | 2,213 | |
| And a read buffer of 256 KiB (kept) | | 121, 1.5 | 2,174 | 2,419 |
| And `GOMAXPROCS=1` | 264 to 357, 2.1 | 89, 1.1 | 2,301 | 2,454 |
| Spinning on both sockets instead | | | 2,049 | |
| Two native standbys | | | 1,358 | |

The inserts are 15 alternating rounds whose quartiles lie 100 to 380 µs from the median, and the rates are medians of 12. The flush took
about 0.2 ms. **I expected lower latency and found none,** only a third less CPU time. `GOMAXPROCS=1` saves more of that, but caught up on
300 MB in 0.80 to 0.89 s against 0.74 to 0.81, so it is not set. Spinning may gain 6%, for up to two cores of the database's host: rejected.
A Unix socket to PostgreSQL was within the noise of a busy host. Merging buffered messages into one append was not built: a walsender sends once for each
flush, which takes longer than the receiver's handling of a message.

Now a commit is one read and one write in each direction, on one thread. These are the medians of system call tracepoints for a one-row
insert, in µs after PostgreSQL's own flush, with the nodes at `9b176d4`. Tracing and a busy host slow both sides.

| Event | Native | epochlog |
|---|---|---|
| The walsender sends | 138 | 135 |
| The receiver has read, and writes the append | | 286, 330 |
| The log's primary has read, and writes to its second standby | | 486, 638 |
| That standby has read, and starts to write to disk | 280, 291 | 806, 942 |
| Its flush has ended | 999 | 1,684 |
| The primary writes the result | | 1,899 |
| The receiver has read, and writes the status | | 2,228, 2,280 |
| The walsender has read the status | 1,219 | 2,445 |

The receiver's own work is 96 of the 1,226 µs of difference. Most of the rest is the four extra messages, each of which wakes a sleeping
CPU in 150 to 330 µs. Only a log that is faster than a native standby by those four could match it. PostgreSQL sends nothing before its own
flush, and reading `pg_wal` earlier would store WAL that a crash of the database can still replace.

The comparison had two flaws, both against epochlog: only the log used TLS, and the native standbys' replay and writeback could run on into
its turn. Both are fixed. Still in epochlog's favor: the native standbys replay on the same machine, while it only stores one more copy.

## Commit speed with the nodes' event loops: still missed

With the event loops (`3d129c6`), one client's p99 rose from 4 to 13 ms: 1.5 to 3% of commits waited 10 ms longer. Appends 2 to 3 ms apart keep
a loop near the threshold between its two ways to wait. One that the runtime's poller had woken then blocked that thread, and nothing polled for
the other loop until the runtime's monitor did. `047edca` wakes a thread to take over, and p99 was 4.8 to 5.8 ms in three runs.

The same tracepoints at `3d129c6`, on a quieter host: the walsender has its answer after 692 µs from native standbys and 1,366 from epochlog.
Of the difference of 674, the four extra messages take about 440, the primary's own work about 120, and the receiver's 36. A standby's write and flush
take 427 µs, and a native one's 418.

`go test ./test/postgres -run TestPgbenchComparison -v -pgbench 3s -pgbench-clients N` at `047edca`, PostgreSQL 18.6, with a flush of 0.17 to 0.30 ms.
The first series for one client was visibly disturbed, so it was repeated.

| Clients | Two native standbys, transactions/s | epochlog | Mean COMMIT, native, ms | epochlog | Ratio of median rates |
|---|---|---|---|---|---|
| 1, disturbed | 294, 249, 399 | 253, 282, 320 | 2.12, 2.64, 1.55 | 2.78, 2.52, 2.17 | |
| 1 | 351, 398, 424 | 262, 286, 310 | 1.77, 1.55, 1.46 | 2.68, 2.42, 2.25 | 72% |
| 16 | 3,882, 4,914, 3,576 | 2,917, 3,646, 3,345 | 2.16, 1.72, 2.37 | 3.18, 2.51, 2.69 | 86% |
| 64 | 7,707, 8,498, 9,550 | 5,351, 6,497, 7,597 | 2.33, 2.14, 1.95 | 3.59, 2.92, 2.51 | 76% |

That is no measurable gain over the earlier 72 to 84%.

## Restore speed, first version: about equal to replay

Time for `restore-wal` to rebuild one 16 MiB segment, in four alternating rounds at a load average of 35 to 40:

| Version | ms |
|---|---|
| A connection for each probe of the search | 68 to 75 |
| Both ends of the log read concurrently, fewer probes | 62 to 68 |
| Probes reuse one connection (kept, without the concurrent reads) | 51 to 59 |

In the benchmark above, 29 segments took 1.84 s to rebuild and 1.76 s to replay, so the target of being faster is narrowly
missed; the first version took 2.57 s against 1.83 s. About 7 ms is process start and 20 ms the copy, which is bound by the
reading process's CPU.

Two attempts were dropped. Writing the file on a second goroutine gained nothing (71 to 75 ms against 70 to 78). Reading a
segment over three connections gained nothing either (79 to 88 ms against 81 to 83), but at a load average of 225 there was
no idle core, so it is worth repeating on a quiet machine.

## Restore speed: reading ahead

A later run rebuilt 26 segments in 3.35 s against a replay of 2.90 s. That figure of 129 ms a segment did not recur: 56 to 71 ms
did. Of 64 ms (means of 15 runs), 14 were the start of the process, 10 the handshakes and the reads of the log's ends, and 39 the
search and the copy, on one core: socket reads, writes to the page cache and AES-GCM. Nothing was flushed; PostgreSQL did that
afterwards. Across a round trip of 40 ms a segment took 579 ms. And none of it overlapped with the replay, which takes about 50 ms.
No tuning of a process for each segment can meet that.

| Option | Verdict |
|---|---|
| Fetch several segments in the foreground, into a spool directory | Not built. Nothing overlaps with the replay. |
| A background process and a spool directory | Not built. Files survive a crash, a second recovery and a copy of the data directory, so each needs an identity, an atomic rename and someone to delete it. |
| A background process that holds `O_TMPFILE` files, and passes descriptors over an abstract socket | Kept. The kernel deletes the files and the address with the process. |

Why it cannot serve wrong WAL:

- It fetches only segments that their timeline has completed, and those never change.
- The socket's name is a hash of the postmaster's PID, directory and start time, the output directory's inode, the cluster ID and
  the source flags. The process compares the system ID as `restore-wal` does, and both ends check the other's UID.
- It answers only the request for its next segment, with a file that is whole and flushed. The caller links the file, so a late
  answer cannot replace another call's output.
- It has no answer for "not found" or for an error. It exits, and the caller reads the log. Only that direct path ends a recovery.

It exits with PostgreSQL's startup process, which leads its session. Its exit status is 0 or 1, because a postmaster that is PID 1
inherits it and takes any other status for a crash.

Each row adds to the one above. The figures are ms for each of 24 to 26 consecutive segments of pgbench's WAL, the first call
included, one for each run. The remote standby was behind a proxy with a round trip of 40 ms and 2 MiB in flight for each connection.
The flush took about 0.2 ms.

| Change | One local standby | Any of three | Remote |
|---|---|---|---|
| Before | 61, 56 | 68 | 579 |
| A read ends with its section, so its connection is reused; no history read on timeline 1 | | 63 | |
| Reads of a site stay on one node, instead of a random one and its handshake for each probe | 55, 54 | 54 | 544 |
| Read ahead 128 MiB on 8 connections, which share their probes | 21, 22 | | 65 |
| Start that process before opening the log, not after | 19, 20, 19 | | 58, 58; 55, 55, 55 |
| 256 MiB on 16 connections | 21, 21, 21 | | 42, 43, 42 |

Of the last figure's 1.1 s, the first two calls take 0.65 s, and the others 19 ms each. Locally they take 14 ms, which is the start of the
process (an empty Go program takes 4). Package initializers account for much of the difference, none for more than 1.4 ms, so that was left.

PostgreSQL's redo of 28 segments through a local standby took 2.70, 2.74 and 2.70 s before. With read-ahead it took 1.74, 1.69 and
1.65 s, and with the flush moved into the background process 1.60, 1.59 and 1.70 s.

`go test ./test/postgres -run TestRestoreComparison -v -restore-transactions 64000 -pgbench-rounds 1`, three times at `f7826d2` with
PostgreSQL 18.6: 24, 24 and 25 segments, and a flush of 0.19 to 0.25 ms. Its emulated link of 40 ms has no slow start and no loss.

| Source | Reading alone, s | Redo, s | Start to writable, s |
|---|---|---|---|
| Local files, linked: the replay alone | | 1.23, 1.19, 1.26 | 1.94, 1.88, 1.95 |
| Local files, copied | | 1.57, 1.64, 1.60 | 2.29, 2.34, 2.30 |
| A local standby | 0.57, 0.57, 0.62 | 1.60, 1.49, 1.63 | 2.44, 2.40, 2.46 |
| A remote standby | 0.89, 0.91, 0.95 | 1.81, 1.92, 1.83 | 3.54, 3.61, 3.56 |

Reading is faster than the replay from both, and redo through a local standby equals redo with `cp`. A remote recovery takes 1.1 s more,
mostly in round trips that do not grow with the WAL: the first segment, the last partial one (twice) and the history files are read
directly, each with its own handshake. The background process could serve those too, but it would then decide where the WAL ends.
