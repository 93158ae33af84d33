# The latency that a database sees, and the lag of its replicas

## Problem

With 150 ms of delay each way between the database and the receiver, pgbench's commits took 300 ms, while `status` showed only the log's own latency. Replicas of `postgres serve` appeared nowhere in the cluster.

## Commit latency

| Option | Verdict |
|---|---|
| Read `pg_stat_replication.flush_lag` in the check of the settings | One sample every 10 s, and null while the database is idle. |
| Subtract the send time in each WAL message | It compares the clocks of two hosts. |
| Add the round trip of the keepalive requests to the time that an append takes | Chosen. It needs no new message, and measures an idle link too. |

A walsender answers each request with one keepalive, in order, and each keepalive that it sends by itself asks for a reply. So a queue pairs them, also when the round trip exceeds the interval of 250 ms.
The reply follows the WAL in the socket, so a saturated link shows. Each append costs two reads of the clock and one mutex.

`check` has no finding for it: 40 ms is a fault in one site, and the design in another.

## Replica lag

`postgres serve` has no HTTP server, and `status` asks only nodes and witnesses. So it reports to the log's primary, on the receivers' service, which now admits a `reader`. Each message still needs its right.
The primary keeps these reports in a registry of their own, which no spare or fence reads, and keeps nothing of them but the bounded list of replicas.

`now() - pg_last_xact_replay_timestamp()` grows while the database is idle. Each stream instead remembers when the WAL that it has sent was appended, and reports the time of the oldest that is not replayed.
The primary subtracts it from the clock that wrote it. The lag of the node that feeds the stream is a lower bound, since the stream cannot see WAL that this node lacks.

A wrong guess: a walreceiver seemed to report its replay only when it flushes, or every `wal_receiver_status_interval`, so the first version asked for a reply while any WAL was unreplayed.
The test passed without that, even with an interval of an hour, because a replica also reports once it has replayed all that it has. The request was removed.
