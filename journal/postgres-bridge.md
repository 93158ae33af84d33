# Carrying PostgreSQL's WAL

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
that was started without recovery and has since written different WAL.

When the receiver was changed to report WAL as soon as it was received, `TestPostgresRestore` failed: commits did not wait
while the log was frozen. The tests pass on PostgreSQL 15.18 and 18.6.

## Commit speed: target missed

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

## Restore speed: about equal to replay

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
