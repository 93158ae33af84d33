# Which WAL a backup belongs to

## The problem

22 scripts showed restores with wrong rows, deletions of the only backup, and backups that counted without restoring anything. Most had one cause: each command guessed the cluster, the side of a start-over and the target again, by position or by time.

## The identity

A **generation** is the log between two start-overs. Only within one does a timeline and an LSN identify WAL.

| Option | Result |
|---|---|
| Store cluster, archive and generation in the descriptor | Needs a gate, and leaves every backup of 0.4.0 to the old guesses. |
| **The directory and the pin** | Chosen. The directory names the cluster and the log, and the pin is an offset. 0.4.0 stored both, so its backups get the fix too. |

My first guess was that a backup has one generation. It can have two: after a start-over, a server with the slot sends its last segments again, and they may hold the whole backup. So each generation from the pin's on is compared by the digest, and the backup has a `Reach` in each that matches. In a later one it serves only times after the log got that WAL again. A lost pin costs only that bound.

## One source and one target

`Choose` returns a generation, a timeline and an LSN or a time. A fallback to another backup reuses them, and the resume file keeps them.

The source of `--archive` could be flags of `restore-wal`. A hand-written `restore_command` would then still choose at each call. So it is a file in `pg_wal`, which `postgres restore` writes, or else the first call: that takes the newest generation with the checkpoint of `pg_control`. The file outlasts a restart of the server, since `pg_control` has advanced by then.

## What a timeline offers

A child gives the rows of its branch point for every time from its parent's first abandoned transaction until it began. The log does not have the database's time of that beginning to the microsecond, so the bound is when the log got the child's first section. Choosing the timeline by the time would be convenient, but the operator may mean either. The command refuses, and names both.

## Deletion

The old guard asked whether the backup was restorable. The new one never looks at its state: it takes the backup's reach as if its objects were intact, or every timeline if that is unknown, and requires others for each. A marker of an earlier verification could spare reading them, but damage may follow it, and a deletion by hand is rare.

## The seeded test

`TestRandomBackupOperations` uses synthetic WAL with commit records, the real uploader and an in-memory store, so a seed of 24 operations takes seconds. It replays the commits itself. The directed tests in `test/postgres` cover PostgreSQL's part.
