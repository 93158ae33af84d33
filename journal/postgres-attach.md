# The receiver in the log's primary

## Problem

Every commit depended on one process that nothing watched: `check` said OK when it was dead, or was no synchronous standby. A spare retried once a second.
And a commit took four more messages than with native standbys; see [postgres-bridge](postgres-bridge.md).

## Design

**One receiver, two logs.** The receiver needs the log's end, a few records, a pipeline and a place for its reports. A client provides those, and so does
the node. The command that starts a node connects the two, so the node imports nothing of PostgreSQL. Reading through a client on loopback would have
been less code, but a node's certificate would have had to become a reader's, and a removed node must not read.

**Conditional appends are not enough.** If a fence takes the offset of one pipelined append, the condition of the next one holds. So the embedded pipeline
has a producer's sequence numbers, though it never retries. Without them the test fails: WAL lands after the fence, which then reads as lifted.

**No DSN in the configuration.** Redacting one had failed before ([postgres-receiver](postgres-receiver.md)). The configuration has five validated fields, and none can hold a secret.
A node reads its password file at each connection. The price is a node that lacks it, which would show only at a failover, so each synchronous standby
tests its login. pgconn looks up only the first host's password, so each host gets a DSN of its own.

**A frozen primary keeps the slot.** `pg_terminate_backend` would need an SQL connection, and a rule for who may end whom. Instead the receiver sets its own
`wal_sender_timeout` to `failure_timeout`, so the slot is free when the witnesses have voted. A primary that reaches only the database leaves after the same time without
a saved append or a confirmed end.

**Reports are not log records,** which would make an idle log grow. They go to the primary on a connection of their own, and end with it. A spare's report is answered when the
streaming receiver's connection closes. Polling the slot instead would write an error to PostgreSQL's log each time.

**A stall ends the stream, not the connection.** The receiver used to disconnect after 5 s, for a fast shutdown's sake, and a smart shutdown then never let it back.
After `CopyDone` the walsender is idle: it has freed the slot, exits at a fast shutdown, and can stream again.

**Hosts are dialed 25 ms apart.** In turn, a lost first host cost every failover of the log its `connect_timeout` of 5 s.

## The pause

`TestCommitPause -pause-trials 5` with PostgreSQL 18.6 on 32 quiet cores, four data nodes, no password or TLS to the database. The longest COMMIT, in ms:

| Fault | `receive` | `attach` |
|---|---|---|
| The receiver killed, with a spare | 24 to 26 | |
| The log's primary killed | 17 to 23 | 30 to 35 |
| The log's primary frozen | | 2,036 to 2,066 |
| Switchover | | 18 to 24 |

## Speed

The first comparison had seven databases on one disk, three rounds of 2 s, and a flush of 0.12 to 0.20 ms. The host was disturbed. Transactions/s:

| Variant | 1 client | 16 clients | 64 clients |
|---|---|---|---|
| Two native standbys | 420, 417, 400 | 4,173, 3,715, 4,257 | 6,550, 6,749, 3,608 |
| `receive` | 310, 374, 314 | 2,394, 862, 2,967 | 5,583, 5,569, 4,203 |
| `attach` | 399, 404, 387 | 2,957, 1,449, 3,093 | 6,304, 6,714, 6,763 |
| and the receiver's goroutine runs the flush | 432, 335, 349 | 2,032, 2,126, 2,468 | 3,734, 4,210, 3,389 |
| or links busy-poll for 3 ms | 334, 429, 389 | 2,726, 2,674, 3,288 | 6,177, 5,234, 3,547 |
| and the receiver busy-polls too | 421, 408, 440 | 2,538, 3,595, 3,227 | 6,391, 5,717, 3,527 |

I expected the thread wake-ups to matter most. Busy-polling gained perhaps 5% for one client, for several cores of the database's host: rejected. An inline flush keeps the next
WAL from the standbys: rejected.

The nodes' histograms showed the real cost, at 16 clients: a commit of the log took 2.3 to 3.2 times its mean flush. WAL waited for the primary's flush to end before it was sealed, then
for the standby's, and then for its own. PostgreSQL has grouped the commits already, so each message is now sealed at once, and the ratio was 1.7 to 2.2 (on a busy disk, four runs each).

## Result on one machine: still missed

At `ddf2fec`, PostgreSQL 18.6, 32 quiet cores, one disk with a flush of 0.13 to 0.18 ms, `-pgbench 2s -pgbench-clients 32,1,16,64`. The first row is the cold
start, in which most of the WAL is page images. Transactions/s in each round:

| Clients | Native | `attach` | `receive` | Native, six replicas | `attach`, six replicas |
|---|---|---|---|---|---|
| 32, cold | 6,018, 6,570, 6,355 | 3,400, 5,524, 4,735 | 2,952, 4,276, 4,485 | 3,474, 3,428, 3,740 | 1,646, 1,675, 2,525 |
| 1 | 555, 576, 459 | 488, 564, 495 | 438, 471, 473 | 335, 402, 379 | 275, 315, 346 |
| 16 | 4,485, 4,492, 4,267 | 4,171, 3,948, 3,665 | 3,633, 3,492, 3,481 | 3,268, 3,400, 3,759 | 2,779, 3,232, 3,309 |
| 64 | 7,161, 6,486, 7,588 | 6,239, 6,215, 6,219 | 5,536, 5,551, 5,291 | 6,560, 5,946, 6,088 | 5,672, 5,804, 6,140 |

`attach` beats `receive` in 11 of 12 rounds, so it is the documented way. `receive` stays for networks in which the nodes must not reach the database.

A COMMIT still takes 0.2 to 0.5 ms longer than with native standbys. It has two more messages, and waits for three flushes instead of two, here all on PostgreSQL's own disk.
The cold row is the worst, at 75%, and 48% with replicas. My guess is the zeros that each node writes ahead of a growing log, where PostgreSQL reuses segments; that is not measured.

With six replicas the database's host sends 8.0 bytes for each byte of WAL natively, 2.4 to 2.6 with the log's primary on it, and 1.0 without. The two synchronous copies alone are a
quarter, so on that host the target needs both their compression and remote sites that a standby feeds. Neither is built.

## Separate machines

A first script timed out twice with its output buffered. It began with the native database, whose `pg_stat_replication` was empty. That script is lost, so its cause
cannot be proved, but a second one, with a timeout on each step, reached the same state. Its standbys ran as an unprivileged user with root's `HOME`, and with
`sslmode=require` libpq refuses to connect if it may not look for `~/.postgresql/postgresql.crt`. Without its standbys, the native database's COMMIT waited in `SyncRep`
while the other two committed. With `HOME` corrected, all 30 runs finished. The log never hung.

At `85b1168`, PostgreSQL 18.6, on three virtual machines of 8 cores. One had the three databases, pgbench, both logs' primaries and `receive`. Each of the others had a native
standby, over TLS, and a standby of each log. An 8 KiB flush took 0.35 to 0.50 ms (p99 0.55 to 2.5) and a round trip 1.7 to 2.5 ms, through a tunnel that carried 47 to 63 MB/s on one connection.
`pgbench -M prepared -j 4 -T 3` at scale 30, the databases in turn and in the order of the columns. The cold run took 4 s.

| Clients | Native, transactions/s | `attach` | `receive` | Median COMMIT, ms | Median p99, ms |
|---|---|---|---|---|---|
| 32, cold | 1,867 | 1,353 | 1,304 | 8.4, 11.8, 12.4 | 77, 103, 100 |
| 1 | 102, 142, 133 | 118, 119, 138 | 130, 105, 133 | 6.3, 7.2, 6.7 | 14, 13, 14 |
| 16 | 1,222, 1,554, 1,561 | 1,332, 1,611, 1,653 | 1,386, 1,578, 1,665 | 6.8, 6.7, 6.7 | 29, 28, 29 |
| 64 | 2,291, 2,720, 2,946 | 2,593, 2,876, 3,311 | 2,404, 2,923, 3,235 | 7.2, 6.9, 6.8 | 182, 110, 100 |

Each run's transaction count matched `pgbench_history`, and `verify` found each log's three replicas identical. Both receivers beat native in all six rounds with 16 and 64 clients,
by 2 to 13%. But the rates rose from round to round, and native always ran first, so read that as equal. This network's delay hides the 0.2 to 0.5 ms that one machine shows, and the
difference between the receivers. The cold run is as far behind as on one machine, although no two nodes of a log shared a disk. A log's primary on another host was not measured.

## Six replicas on separate machines

At `adbb7dc`, PostgreSQL 18.6, on five virtual machines. One of 8 cores had both databases, pgbench and the log's primary. Two of 4 cores each had a native synchronous standby and
a synchronous standby of the log. Two of 8 cores, behind an emulated round trip of 20 ms, each had three native replicas, an asynchronous standby of the log, `postgres serve` and its three
replicas. All streams used TLS. An 8 KiB flush took 0.28 to 0.50 ms (p99 0.56 to 1.9).

`pgbench -n -M prepared -j 4 -T 3` at scale 30, and 4 s for the cold run. The database that ran first alternated: native in the cold run and in rounds 1 and 3 with 1 and 64 clients, and in round 2 with 16.
The bytes are the `tx_bytes` of the host's interface, from before a run until its six replicas had replayed it, which each had at the first check, 0.3 s later. They include the idle traffic of both systems, 43 kB/s.

| Clients | Database | Transactions/s | Mean COMMIT, ms | p99, ms | WAL, MB | Sent, MB | Sent per byte of WAL |
|---|---|---|---|---|---|---|---|
| 32, cold | native | 1,918 | 8.2 | 173 | 98.2 | 794.0 | 8.08 |
| | `attach` | 2,560 | 6.1 | 73 | 124.4 | 318.0 | 2.56 |
| 1 | native | 169, 174, 176 | 4.9, 4.6, 4.6 | 9, 10, 9 | 5.3, 5.3, 5.3 | 42.8, 42.9, 43.3 | 8.15, 8.15, 8.19 |
| | `attach` | 183, 167, 166 | 4.6, 4.9, 5.0 | 9, 10, 11 | 5.1, 4.6, 4.4 | 13.7, 12.4, 12.1 | 2.68, 2.69, 2.77 |
| 16 | native | 1,473, 1,620, 1,650 | 7.1, 6.3, 6.4 | 66, 43, 35 | 39.7, 36.1, 32.4 | 323.6, 292.8, 265.3 | 8.15, 8.10, 8.18 |
| | `attach` | 1,995, 1,555, 1,762 | 5.3, 6.8, 6.1 | 24, 30, 33 | 47.1, 31.1, 31.1 | 116.9, 77.4, 78.8 | 2.48, 2.48, 2.54 |
| 64 | native | 2,287, 2,415, 2,715 | 8.6, 8.3, 7.1 | 167, 149, 172 | 37.3, 33.8, 32.6 | 302.4, 275.7, 264.8 | 8.10, 8.17, 8.13 |
| | `attach` | 2,493, 2,765, 3,301 | 8.0, 7.2, 6.1 | 113, 110, 90 | 37.6, 35.4, 35.0 | 91.8, 85.2, 86.1 | 2.44, 2.41, 2.46 |

All twelve replicas were streaming before and after the runs. Each ended with its primary's row count and sum of `pgbench_history`, and the counts matched pgbench's logs: 45,303 native and 53,525 attached.

`attach` won one round of three with 1 client, two with 16, and all three with 64. The ranges overlap in each row, so three rounds of 3 s are weak evidence. The machines' traffic passes through a tunnel that uses the sender's cores,
so native's eight copies cost its host more than they would with a real network card, which favors `attach`. The bytes miss the target of a quarter, as on one machine and for the same reason.

## On the committer, and compressed

The committer now reads the WAL (`8cbccb4`), polls during its flush (`05117fd`) and stores it compressed (`5022111`). Their separate gains were not recorded.
PostgreSQL 18.6 on one noisy virtual machine of 8 cores, rounds of 2 s in rotating order, with a flush of 0.09 to 0.15 ms. Transactions/s at `5b08b33`:

| Clients | Native | `attach` | `attach`, never polling |
|---|---|---|---|
| 1 | 244, 796, 720 | 550, 766, 738 | 646, 805, 668 |
| 16 | 5930, 5540, 4868 | 6139, 6286, 4083 | 5449, 5091, 4899 |
| 64 | 4229, 6369, 6916 | 5379, 6049, 7531 | 6045, 5698, 6028 |

An hour later, with the first version of the [polling bound](polling-bound.md):

| Clients | Native | `attach` | `attach`, never polling |
|---|---|---|---|
| 1 | 402, 438, 473, 476, 403, 454, 482 | 345, 285, 502, 427, 440, 438, 511 | 313, 452, 396, 383, 382, 458, 544 |
| 16 | 4052, 2600, 3078, 2645, 3156, 3663, 3351 | 4037, 3734, 2624, 3862, 3699, 3523, 4277 | 3558, 3583, 2020, 3803, 3864, 3302, 3510 |
| 64 | 4554, 1864, 1763, 3469, 2967, 4538, 4419 | 4096, 3854, 3574, 3503, 3764, 3418, 4234 | 3973, 2983, 1176, 3884, 3938, 3956, 2978 |

The medians are 103, 111 and 95% of native, and then 96, 118 and 109%. Seven rounds with the bound's second version gave 90, 114 and 119%:
472, 2,353 and 3,371 against native's 522, 2,065 and 2,824, and 515, 2,140 and 2,517 without polling. Only 16 clients won every time.

In a check by hand, `9caaa5da337e` stored 2,000 transactions, this version reopened that log and added 2,000, and `postgres restore` returned all 4,000 with the database's sum.
