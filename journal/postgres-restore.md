# Restoring PostgreSQL: inherited targets, standbys and gaps

## The problem

On 9caaa5da337e, `restore-wal` had one rule: status 1 at the true end of the WAL, and 200 for everything else. The operator wrote the rest by hand. Four things went wrong:

- A backup taken after a point-in-time recovery has that recovery's `recovery_target_time`. Its restore opened at the first commit after the backup, without 900 of 1,000 commits.
- A hot standby shut down when the log was unreachable or still empty, and could not start after a trim, although `pg_wal` or its primary had the segment.
- A gap in the archive blocked a recovery that ended before it.
- One interrupted download aborted a recovery. The object store's reader now resumes it.

## `postgres restore`

| Option for running the recovery | Verdict |
|---|---|
| Write the settings to `postgresql.auto.conf`, and remove them with `recovery_end_command` | A crash leaves them, and the command could not say where the recovery ended. |
| `postgres --single` | It needs no socket and starts no worker. But without a checkpointer there are no restartpoints, so `pg_wal` would keep every restored segment. Read, not tried. |
| A postmaster with every setting on its command line (kept) | Nothing is left to clean up. It has no TCP port, no worker processes and no `archive_command`. |

The copy and the check against the manifest are one pass, which `postgres trim` shares. `pg_control` is written last, after `recovery.signal`, so a directory of
an interrupted run never starts. Tablespaces go inside the new directory by default: a plain backup's links point into the backup, and a tar backup's `tablespace_map` at production.

Three checks cover what PostgreSQL accepts in silence:

- A `--target-time` before the backup. PostgreSQL stops at the first commit after the backup, and so opens with later rows than were asked for.
- The backup of a copy. `pg_basebackup` switches the segment, so two copies of one timeline have their checkpoints at the same LSN. The record itself is compared.
- The end. The new history file's switch point must have no whole record of the log after it.

An independent check then found two restores that still exited with 0. The backup of a standby that had followed a copy has the log's checkpoint, so its own WAL is now compared too, as
`postgres trim` does. And `--target-timeline` alone had counted as a target, which turned off the check of the end. The report also named the timeline that was followed, although a
recovery to before a failover ends on an ancestor.

A Debian backup has no `postgresql.conf`, and the default `max_prepared_transactions = 0` fails a replay. The parameters that `pg_control` records are therefore the defaults.

## A target that the backup inherited

`restore-wal` must refuse an inherited target, and obey one that the operator has just appended to the same file.

| Evidence | Verdict |
|---|---|
| Refuse every target in a file | It breaks each documented point-in-time recovery. |
| The file's modification time | Appending `restore_command` changes it. |
| Compare the time with the backup's start | It covers only one kind of target, and the start is known to a second. |
| The manifest (kept) | It has the size and checksum of each configuration file. If that prefix is intact, the line's offset decides exactly, for every kind. |
| The history file (kept, without a manifest) | Each line names the target at which a recovery stopped. This covers an extracted tar backup, an edited file, and Debian's files outside the backup. |

## A standby

The first idea was status 1 unless the file `promote` exists. `xlogrecovery.c` refutes it: a standby that waits for its primary removes that file, and only then asks
`restore_command` one last time. That call looks like any other, and its failure ends the recovery.

| Option | Verdict |
|---|---|
| Serve the standby's own segment during an outage | It cannot start streaming, which needs a failure. |
| Ask the server whether a promotion is under way | It needs a login. |
| Recognize the sequence of requests | It differs with timelines and records that span segments. |
| Check the promotion at its last call (kept) | `writeTimeLineHistory` asks for the parent's history file, even for timeline 1, after `standby.signal` is gone and before anything is final. |

A failure leaves a file in `pg_wal`. At that last call, if the file exists, `restore-wal` puts `standby.signal` back, reads the end of the replay from the new timeline's first
segment, and compares it with the log. Only then does it remove the signal again. Without the signal file, an aborted server would have opened as a primary at its next start.

A later success must not simply delete the file: the promotion's read can fail, and the re-read of the last record just after it succeed. So a success stores the log's end
instead, and the promotion must have reached that. A standby that never failed is not checked, so a deliberate fork from a live primary works as before.

PostgreSQL asks for every segment of its own `pg_wal` too. With 30 s for each, a restart would take minutes, so a standby waits 3 s, and skips the log for as long again.

## A gap

A recovery with a target cannot end early in silence, because PostgreSQL fails if it does not reach the target. It also prefetches past the target, into the gap. So it gets
whatever can be read of a segment, padded with zeros. Status 1 would be wrong: PostgreSQL would try the parent timeline's segment, and could meet the target among abandoned commits.

The search for a segment bisects over offsets. A probe that falls in a gap now reads the first record after it, which says on which side the segment is.

A start-over is no such gap: the WAL after it may be of another database, or repeat positions, so no search may span it. The nodes hide the archive before it, but the objects stay, and the
names of the archive's branches give each boundary. With `--archive`, a recovery therefore opens the newest part that reaches back to its checkpoint. Not even `--allow-stale` lets it end
at that part's end, since the commits after it exist.
