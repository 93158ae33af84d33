# The slot retains the last commit, and proves nothing

## Problem

A server proves its lineage with a commit that it shares with the log. The database itself could have recycled that commit and restarted: with `archive_mode`, a shutdown switches the segment,
and its checkpoint removes the previous one. So the receiver's slot counted as a proof too. But anyone can create or advance a slot, and a diverged copy with such a slot [attached](bugs/bug-copied-slot-admits-copy.md).

## Options

Once the commit is recycled, such a copy and the database are in the same state. So the commit must stay. The bug's file lists the earlier designs; these are the others.

| Design | Verdict |
|---|---|
| A random token in a catalog, for each start of the server | A snapshot of the running server has it. |
| A signature in the low bits of the reported LSN | It can be copied by hand, and a shutdown waits for the exact LSN. |
| Require `wal_keep_size` | It counts from the server's end, so an outage of the log defeats it. |
| Confirm all, then move the slot back with a second report | A checkpoint between the two recycles the commit. With `FIRST 2`, a slower standby's reply would meet the lower position. |
| **Report no flush beyond the segment of the last unique record** | Chosen. It needs no second slot, setting or connection. |

## The three objections to it

- **A shutdown waits for the flush of all WAL.** Without a flushed position, a walsender takes the written one and leaves the slot where it is. A walsender that stops asks for a reply, so the receiver sends that form then.
- **A commit that ends in the next segment** must be confirmed, and the slot leaves its start. The receiver then commits a marker. A server without `wal_keep_size` that restarts and recycles within those 600 ms is refused.
- **`flush_lsn` lags** after a segment switch, until the next commit or marker. `write_lsn` is exact. A marker after every switch would make `archive_timeout` switch forever.

A `COMMIT`, `PREPARE` or their aborts wait for the end of a unique record, so the limit delays none of them. The scanner that looks for changes of the catalog already visits each record header, and supplies the limit.
At the start of a session the limit comes from the comparison. It [ends after 64 segments](bugs/bug-flush-limit-depends-on-the-marker.md).

The comparison used to stop after 16 MiB where the slot covered the rest. It now stops there if the server has the stored start time.

## The upgrade

14876c23 let the slot pass the last commit, and wrote no markers. Its idle database may have nothing but the slot, and the upgrade restarts it. So the slot counts until the log's state has `is_commit_retained`, which the first session stores.

## Who else waits for the slot

PostgreSQL 17's `synchronized_standby_slots` makes a logical walsender wait for a physical slot. With the receiver's slot in that list, the first version hung a shutdown after a segment switch.
So the limit does not apply while the slot is listed. That admits no copy, since the slot proves nothing either way, but such a server depends on `wal_keep_size`.

Tests and scripts that waited for `flush_lsn` or `restart_lsn` at a segment's end now wait for `write_lsn`.

## Check by an independent model tester

With `FIRST 2` and `archive_mode`, each directly after a segment switch: commits, two-phase commits, DDL, checkpoints, `pg_backup_stop`, and fast and smart shutdowns all returned, and each restart attached.
A read-only database kept its slot through 60 switches and checkpoints under a `max_slot_wal_keep_size` of 48 segments. The user documents of 14876c23 never mention `flush_lsn`. So the design stays.

A server whose slot is in `synchronized_standby_slots` can still be refused without `wal_keep_size`. Two remedies were rejected on paper.
Counting the slot as a proof in that state would admit the diverged copy again. Following the WAL only after a delay would delay some shutdowns as long, and still fail after a longer shutdown checkpoint,
since the receiver cannot tell the shutdown's own segment switch from one that a logical walsender awaits.

The limit on a promoted standby that no receiver has reached holds: to the log, an unreachable server that was pinned at its fence is the same whether or not it has restarted since.
