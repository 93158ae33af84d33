# PostgreSQL's failover under Patroni

## Problem

The fence had been tried under Patroni once, by hand, with resets on every connection. `TestPostgresUnderPatroni` runs Patroni 3.0.2 with etcd 3.4,
and passes every link through a proxy that can go silent. Clients run pgbench's transaction, with an ID, on every member that accepts writes, so also on an
old primary. pgbench itself cannot say which transactions returned, and exits at the first lost connection.

No run lost a commit. All that follows is about commits that waited.

## A silent primary kept the replica from the log

In the first partition, `pre_promote` took a minute. `WaitForWALToBecomeAvailable` runs `restore_command` only while there is no walreceiver, and that one
waited out `wal_receiver_timeout`.

| Option | Verdict |
|---|---|
| Document a short `wal_receiver_timeout` | The next walreceiver connects asynchronously, which no timeout of PostgreSQL or libpq bounds. If it starts before the fence, the replica hangs again. |
| Promote without waiting, since a promotion reads the archive once more | Not if it arrives during the replay of a restored file; see [postgres-kind-and-fence](postgres-kind-and-fence.md). |
| `pg_terminate_backend` | It refuses auxiliary processes. |
| Clear `primary_conninfo` with `ALTER SYSTEM` | It needs a superuser, and overwrites what `pg_basebackup -R` or Patroni wrote. |
| Send the walreceiver SIGTERM (kept) | PostgreSQL does the same to restart it. `pre_promote` runs on that host, as that user. The fence then took 1.4 s. |

The fence finds the process among the siblings of its own walsender, whose title must name this connection. It signals only after 500 ms without replay.

## The slot

I had documented `ignore_slots`. That leaves the receiver's slot on every former primary, where it retains WAL forever. A permanent slot is kept on the leader,
and Patroni 3.0.2 drops it elsewhere. The test checks that no replica has it. Later versions keep and advance it on replicas, which the test accepts.

## Two faults of Patroni 3.0.2

Both first failed the test, which expected the cluster to heal by itself. Both are now in the runbook, and the test takes the runbook's steps.

- **A resumed Patroni takes the lock back.** With etcd3, `_update_leader` gets a new lease and writes the leader key without a condition. The new primary, which
  had returned commits, was demoted in favor of one that lacked them. The log refused the old timeline, so its commits waited, and after it was stopped the
  other was promoted again.
- **A former leader that starts within a cycle of the promotion is not rewound.** `_check_timeline_and_lsn` returns silently until the leader has published its role.
  The diverged server then gets the new timeline's segment from `restore_command`, and never finds its checkpoint.

## Results

With `ttl: 5`, `loop_wait: 1` and three members on a busy machine, from the fault until the log streamed the new timeline (PostgreSQL 15.18):

| Fault | s |
|---|---|
| Switchover | 2.1 |
| The server killed, and restarted by Patroni | 5.9 |
| Partition from the other members, with or without a frozen Patroni | 8.2 to 8.9 |
| The host lost, without resets | 12.1 |
| The same, with the log's primary frozen | 13.8 |

Nearly all of it is Patroni's: the lock's expiry, and its requests to the silent member.
