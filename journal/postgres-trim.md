# Proving a backup before a trim

## Problem

`postgres trim` read only where a backup starts. `pg_basebackup` writes `backup_label` first, so an interrupted backup passed, and a tar backup's system ID
was never read. At `c337096ee795`, the two `TestPostgresTrimAccepts...` tests saw exit status 0 for an interrupted backup, a missing, short or changed
file, a truncated archive in each compression, a missing tablespace, another database's backup and a diverged copy's.

## Options

| Option | Verdict |
|---|---|
| Require `backup_manifest`, which is written last | It misses an interrupted copy of a finished backup. |
| Run `pg_verifybackup` | It reads tar only from version 18 on, and a backup host may not have it. |
| Restore the backup | That is the operator's test restore. It needs PostgreSQL and the disk space. |
| Check sizes only | Quick, but a trim cannot be undone, and is rare. |
| Read every file against the manifest (kept) | One pass, in which only the manifest is in memory. It adds a dependency for lz4. |

A backup made with `--no-manifest` cannot be checked, and is refused. So is an incremental one, which passes every check of its own but needs its predecessors.

## Whose backup

The system ID and the timeline history are not enough. A rehearsed restore and the real one get the same timeline number and the same branch point, and a
file copy stays on its timeline. So the checkpoint in the backup's `pg_control` is compared with the log's record at that LSN, which includes its time and
the next transaction ID. The offsets of those fields are the same in versions 15 and 18.

That missed a backup from a *standby* of a diverged copy, whose last restartpoint precedes the divergence. So such a backup must include its WAL, which is compared
with the log's. Checking that its end and its pages' LSNs are record boundaries would need no WAL, but two copies under the same load have the same boundaries.

The log must also hold all WAL up to the manifest's end. `pg_basebackup` does not wait for the receiver, and a script may trim right after it, so the command waits.

## Asking

Like `trim`, it asks only at a terminal. Requiring `--yes` would stop every documented script, whose logs would then fill their disks, and a flag that
every script passes protects nobody. The proof does.

## The seeded test

`TestPostgresSeededOperator` takes twelve actions in a random order in each round, under load. The seed fixes the actions, not the timing.
At `c337096ee795`, seeds 1 to 4 all failed within their first four actions. After a short history window (1) or a foreign backup (2, 4), the good backup's
recovery aborted with "was released". After a stray append (3), no commit returned.

Now seeds 1 to 3 pass four rounds and seeds 4 to 7 six (3, 6 and 7 on PostgreSQL 18), with 14,000 to 25,000 commits each. With `postgres fence` made to do
nothing, seed 1 lost 62 commits at its promotion. Seed 5 first failed through the test's own `SELECT pg_promote()`: that query holds a snapshot, so the replay
that it waited for waited for it, until a recovery conflict canceled it after 30 s. The test now runs `pg_ctl promote`, as the docs do.
