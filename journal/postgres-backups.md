# Base backups in the archive

Retention and registered backups are in [recovery-window](recovery-window.md).

## The problem

The log kept a database's WAL and nothing else. `check` said OK for a database without a backup, and after `archive_age` had made one unrestorable. Nothing answered "to which times can I restore?".

## When a backup counts

| Option | Why not |
|---|---|
| A flag in the backup's last object, set once the log has saved its WAL | An override, an expiry, a gap or a start-over would each have to find and clear it, and a crash between the two leaves a lie. |
| A record in the log, or in the configuration | The record expires or is trimmed before its backup. The configuration is not there when the cluster is lost, and would grow with every backup. |
| **Derive it at each use** | Chosen. |

`List` compares the objects with the descriptor's count and size, and then asks the same view of the WAL that a recovery would read: the system ID, the timeline, the first segment, the checkpoint in `pg_control`,
and a digest of the last 8 KiB. The digest finds WAL that was saved again differently after an override. The WAL between there and the log's end is not read: the archive's listing and the nodes' range show any gap.
So hidden damage needs `verify`, as it does for the log, and `verify` leaves a marker.

The cost is one listing of the log's segments and a few searches for each backup, for each `list` and each `check`.

Only a primary is backed up. A standby's backup proves whom it followed only by its own WAL ([postgres-trim](postgres-trim.md)).

## The objects

| Option | Why not |
|---|---|
| The server's tar stream, cut into pieces | A piece cannot be extracted without the headers before it, so a restore is serial or needs an index that grows with the database. |
| One object for each file, as in pgBackRest without bundles | A request for each of thousands of small files, and objects of 1 GiB. |
| **Small tar archives of extents** | Chosen. Any part can be fetched, checked and written alone, and the descriptor has a constant size. |

A part ends at 7 MiB, so that it is one `PutObject` even if it does not compress. It names its backup and index inside the checksummed frame, so no list of checksums is needed to notice a misplaced object.
All access goes through `archive.Store`, and nothing depends on a part's stored bytes but the total of their sizes. An encrypting store can wrap it, if its `List` reports the sizes of the plaintext.

The server's manifest is not stored, since comparing it at a restore takes memory for each file. It checks the transfer instead: both the stream and the manifest are reduced to an XOR of hashes of name, size and CRC.

## Deletion

The descriptor goes first, so an interruption leaves an incomplete backup. Two deletions could each see the other's backup and remove the last two. So each first stores a mark, and then looks for a backup without one.
A mark that a crash leaves only makes later deletions stricter.

## Choosing for a target

A time needs a backup that finished before it by the database's clock. `FinishedAt` is the later of this host's clock and the last commit in the backup's WAL. A name has no order, and PostgreSQL stops at the first restore point after
the backup, so the command searches the WAL from the newest backup backward, each stretch once.

## Speed

PostgreSQL 15 with checksums, 1,551 MB (pgbench's tables, and rows of text, hashes and random numbers), a directory as the store, and 4 cores of a busy host, on a disk that flushes in 0.1 ms.
pgBackRest 2.45 had Zstandard at level 1, 4 processes, bundles and `start-fast`. Each restore is timed until the server is writable, with one segment of WAL.

| | epochlog | pgBackRest |
|---|---|---|
| Backup | 2.9, 3.1, 3.1 s | 6.1, 5.6, 6.1 s |
| Its CPU time, without the server's | 7.0 to 7.8 s | 4.8 to 5.2 s |
| Its stored size | 315 MiB | 337 MiB, with some WAL |
| Restore, at first | 2.5, 2.4, 3.1, 2.3 s | |
| Restore | 1.8, 2.1, 2.2, 2.1 s | 2.7, 2.7, 2.7, 3.1 s |
| Peak memory of a backup and of a restore | 238 and 117 MB | 18 MB for each process |

At first the disk was idle during the fetch, and PostgreSQL then waited for all of it to be flushed. `sync_file_range` after each extent gains about 0.4 s. The aim of half of pgBackRest's time is missed: 1.2 s is the fetch,
and 0.7 s the server that replays and shuts down.

A wrong guess: that the workers contend for the lock of one file. The slow runs, of 3.5 to 7.4 s, were all the first after a pause, whichever build or number of jobs came first, and spent that time in the kernel. The table omits them.

## Review by an independent model tester

- **`no_backup` stays a warning by default.** It changes the result of an existing script whose database has an archive, and backups by another tool. Warning only after a first backup was considered:
  it leaves the database that nobody backs up at OK, which is the case that the finding exists for. An unreadable archive warns for the same reason. The changelog has the step.
- **Inherited backups are not copied.** A drill cluster would copy every database, and a deleted copy would come back. They no longer stand in for the cluster's own ([the bug](bugs/bug-inherited-backup-counted-as-own.md)).
- **`BASE_BACKUP` gets no `TABLESPACE_MAP`.** That would lift the limit of 99 bytes on a tablespace's path. But PostgreSQL 15 is believed to omit in-place tablespaces then, which was not tested, and the limit gives a clear error.
- On PostgreSQL 15, 46 restores gave the rows of PostgreSQL's own recovery: three timelines, with and without a gap, with the cluster and with the archive alone. The test keeps 10 of them.
- With 24 databases of 3 small backups each, in a directory, and all on 4 cores, `check` took 0.5 to 0.7 s, and 0.1 s without the backups. At that rate its default of 5 s covers about 200.
