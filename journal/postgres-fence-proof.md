# The fence passes only on proof

Partly replaced: [the fence now fails closed](postgres-fence-fails-closed.md), and refuses a running server that is not pinned.

## The problem

At 14876c23 the receiver polled the server's settings, and the fence passed for a silent server if the last poll had stored no exception. That is no proof: one reload after the poll lets commits bypass the log.
Each fix added a rule for one more gap: reloads, restarts of the log's nodes, checks during an outage of the log, unconfirmed servers, a wait of 3 s for receivers, a check before each stream. Eight known issues remained. Two lost commits, and the rules themselves caused the other six.

## What can change, and what shows it

| Cause of a bypass | Evidence |
|---|---|
| The server's own two settings | On the postmaster's command line they override every file until it stops. Any role sees `source = 'command line'`. Such a server is *pinned*. |
| A default of a role or database, or a subscription | A transaction changes it, and becomes visible only after its `COMMIT` has waited. So the log has it first. |
| A session's `SET`, a restart with other arguments, a client that takes a standby's name | None. They are in the README's limits. |

So a stored check of a pinned server stays true until the log's WAL has such a transaction. The other proofs are a check of the running server, and its shutdown checkpoint in the log. A standby at its address [is none](bugs/bug-fence-takes-replica-for-old-primary.md).

## Finding a change in the WAL

| Option | Verdict |
|---|---|
| The fence reads the WAL since the last check | Up to 10 s of WAL in each failover. The state would also change with each check, and a changed state is repeated in every append of its section. |
| The receiver looks for blocks of relation `1664/0/2964` | That number changes with `VACUUM FULL`. The change may commit hours later, in a subtransaction or as a prepared one, so open transactions would have to be stored. |
| The receiver reads the cache invalidations in each commit record (kept) | They name `pg_db_role_setting` by OID, at the commit. `pg_subscription` shows as a shared catalog cache above those of roles and databases; a tablespace or a replication origin does too, which costs one check. |

The receiver stores the change in the same append as the commit. A check removes it once the check's snapshot shows that transaction. If the server is lost in between, the replica shows the result of one change after its replay. The first version trusted any replica for that, but one that is ahead of the log may already show the reset.
A session can start within a record. The first version counted each such record as a change, on the guess that this costs one check. Under Patroni with three members and pgbench's load, a later failover left
five connections `unverified` although no default had changed. Presumably short sessions had each added such a change before a check removed the previous one. So a session now [first reads that record's start](bugs/bug-long-record-refuses-the-fence.md) from the log.
The scan runs at 5.7 GB/s on records of 72 bytes (`BenchmarkScanner`). The size of `xl_xact_stats_item` differs in PostgreSQL 18, and the page's magic number tells which applies. A commit record that cannot be parsed counts as a change.

## Two changes between two checks

A default that is set and reset leaves a connection that no catalog shows. The WAL does not give the value either: it may be in a compressed page image, or cut to the bytes that differ.
Counting all connections of that time would fail every migration script with two `ALTER ROLE` statements, until a pool reconnects.
But the receiver decides when a commit becomes visible. It holds back the confirmation of the second change until it has checked the first, so it sees every state. That delays all commits by one check, and by 2 to 3 s if checks hang.
Only then are the connections of that time `unverified`.

## Connections that keep a default

The log stores each asynchronous default with the OIDs of its role and database, and the time of its correction. A connection has it if it matches and started earlier. That one comparison replaces the lists of PIDs and the rules for renamed and dropped roles.
It needs `backend_start`, and so `pg_read_all_stats`. A receiver without that still streams, since stopping would block every commit after an upgrade, but its server is `unverified`.

Nothing tells when a standby replayed a correction. Counting all of its connections forever would refuse failovers for a default of last year. So the fence assumes 10 s, and the first check after the promotion a day.
A connection in between loses nothing in that failover, and is an exception before the next one.

## What stayed

- One comparison of the reload time, for a server that answers and is not pinned. Without it, a repeated fence of such a server would always refuse, since the log can no longer get its WAL.
- A server that answers but cannot be checked is refused even if it was pinned. It may have been restarted, and here, unlike with silence, a refusal forbids no failover after the loss of a host.

## Patroni

Patroni passes only a fixed list of settings on the command line, and runs `bin_dir/postgres`. `postgres wrap` writes a directory of links in which `postgres` is a script that ends in `exec`, so the PID stays that of the postmaster.
A link to `pg_ctl` would start the real `postgres` beside it, so that is a script too.

## Costs

- Without the upgrade steps, a failover after the loss of the host is refused. Reproductions that fence a lost server with its settings in a file, or use a role without `pg_read_all_stats`, need those steps too.
- An operator can no longer release waiting commits with a reload.
- The first version also deleted the checks during an outage of the log. They [are back](bugs/bug-fence-misses-restart-during-outage.md), as monitoring beside the stream.

## Check of the limits

An independent model tester checked each argument in the README.

| Limit | Result |
|---|---|
| A default whose own `COMMIT` did not wait | Too wide. A server that answers [shows it in its WAL](bugs/bug-fence-misses-default-in-unsaved-wal.md), and a receiver can read it during an outage. It holds only for a server that is lost first. |
| A restart with other arguments | It holds for a server that is lost first, and also covers `max_wal_senders = 0` in a file, with which no commit waits. The code applied it to [servers that answered](bugs/bug-fence-misses-two-restarts.md), and to [one that had been checked](bugs/bug-fence-trusts-outdated-shutdown.md). |
| A client that takes a standby's name | It holds. The unsaved WAL of a server that answers has those commits, but also those of autovacuum and of a session's own `SET`, which look the same. |
| A change after the fence | A restart cannot be prevented. A reload could be, by refusing each server that is not pinned although it answers; the operator gets the same by pinning it, as `check` advises. |
| A standby that replays a reset over a day late | It holds in the same sense as the restart: a standby that replayed it at once looks the same, and counting both would make each promotion an exception for a default of any age. |

A role without `pg_read_all_stats` still streams. Refusing it would stop every commit at an upgrade, and the fence refuses anyway, as `attach` and `check` say.
