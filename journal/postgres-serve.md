# Feeding PostgreSQL replicas

## Problem

At `c337096ee795` a replica could only poll `restore-wal`. It lagged by seconds or by a segment, and since that command must abort a
recovery when it cannot confirm the end, the replica shut down when its standby was retired or the main site froze. Streaming has neither
problem: PostgreSQL takes a broken stream for a reason to retry, never for the end of the WAL.

## What PostgreSQL's source says

- `StartReplication` ends with two `CommandComplete` messages. `libpqrcv_endstreaming` needs one after the result that names the next timeline.
  It enters no COPY for a timeline that ends at the starting point.
- A client asks for a new timeline from the start of a segment, before that timeline began. The log stores a timeline from its branch point, so
  the stream composes it from its ancestors, as `restore-wal` does.
- `XLogSendPhysical` splits a WAL record only at a page boundary, and the standby relies on it. Each record of the log ends where a walsender's message
  did, so the server joins records into messages, and never splits one.
- A cascading walsender may have sent part of a record beyond the point where its timeline is left. So a live stream needs no look-ahead.
- `WalRcvFetchTimeLineHistoryFiles` asks for every number up to the newest, so a skipped timeline needs its placeholder here too.
- `pg_receivewal` refuses a server whose major version is above its own. The log does not hold the database's version, so the server reports 15.
- A promotion stops the walreceiver at once, whereas it drains `restore_command`. A streamed replica therefore depends on the fence to be complete.
  Without it, the receiver's refusal of a fork is what keeps a returned commit from being lost.

## Where it runs

| Option | Verdict |
|---|---|
| Inside each data node | It saves a hop of well under a millisecond. But a replica's connection would end with its standby, each weekly replacement would change `primary_conninfo`, and a reconnection costs up to `wal_retrieve_retry_interval` (5 s) and up to a segment sent again. |
| A separate process without state (kept) | It changes nodes below the replica's connection. The tests check that the walreceiver keeps its process ID. |

## Choosing the node

My first plan was a ladder of the client's own read options: the site with `MaxLag`, the site with `MinOffset`, and then any node. I dropped it before
building it. The client tries nodes one at a time and in a random order, and each wait for `MinOffset` takes seconds, so finding the one node with the most log
after the loss of the main site was a matter of chance. The server has to poll the configuration anyway, for revocations, and the status that brings it
also has each node's lag and saved offset, from all of them in parallel. So it ranks the nodes itself.

- A local node that lags but advances is kept. A remote read would share the link that it is waiting for.
- A stream that had to leave the site returns only to a current node, since one that lags may not have its offset yet.
- A node whose last term precedes a forced failover is never read: its saved log may have been discarded.

A test that killed the whole cluster found a fault. The status request succeeds without any reply once a configuration is known, so the server accepted
connections that it could not serve, and libpq never tried its next host. It now refuses them with 57P03, the one code on which libpq moves on.

## The server's certificate

A client's certificate has no `serverAuth`, so OpenSSL refuses it from a server, and a standby must verify whom it takes WAL from.

| Option | Verdict |
|---|---|
| A node's certificate | It has no right to read, and the replica's host would hold a member's key. |
| A new role | Nodes of the previous version, and every table of roles, would have to learn it, for no further right. |
| Files from another authority | A second set of files to renew, outside `cert list` and revocation. |
| Hosts in a reader's certificate (kept) | One flag. The Go client and the nodes check the role, so it still cannot act as a node towards them. |

## Slots and feedback

Accepting a slot and ignoring it would promise a retention that nobody provides, so slots are refused, with the setting to clear.

Forwarding `hot_standby_feedback` through the receiver was the alternative to a longer `max_standby_streaming_delay`. It would let one forgotten report in a remote
site bloat the primary, which is the cost that these replicas exist to avoid. It would need a path from readers to the log's primary, and leases for replicas
that vanish. And it would not be reliable: feedback arrives after the vacuum that it should have held back whenever the replica lags.

## Delay

`TestVisibilityComparison -visibility 8s`, PostgreSQL 15.18, 32 quiet cores and one disk with a flush of 0.11 to 0.17 ms, alternating two and six replicas. The p50 / p99 in ms
from a `COMMIT`'s return to a query on the worst replica of each site:

| Replicas | WAL, MB/s | Native, no link | 5 ms one way | 20 ms one way |
|---|---|---|---|---|
| 2 and 6, all runs | idle | 0.0 / 0.6 | 15.2 / 20.9 | 29.8 / 36.6 |
| 2 | 39.3 | 0.0 / 13.4 | 14.3 / 31.5 | 27.9 / 47.1 |
| 2 | 39.0 | 0.0 / 13.1 | 14.3 / 34.0 | 28.0 / 45.1 |
| 2 | 30.9 | 0.0 / 79.9 | 16.8 / 90.2 | 31.0 / 108.0 |
| 6 | 36.4 | 0.0 / 24.4 | 14.1 / 61.4 | 28.3 / 66.3 |
| 6 | 35.4 | 0.0 / 69.3 | 15.1 / 94.1 | 28.9 / 100.2 |
| 6 | 30.6 | 0.0 / 100.5 | 16.5 / 109.9 | 30.6 / 118.8 |

The median is 8 to 10 ms above the link's delay. By reading, that is the primary's shipping: a remote standby is fed in slots of 5 ms (or ticks of 10 ms without
acknowledgements), and compressed log only up to the start of the period. The tail under load follows the native standby's, which uses neither the link nor the log.
I took it for the one disk, which five nodes and four to eight databases write at once.

Separate machines did not confirm that. At `f45ee86` with `postgres attach` and PostgreSQL 18.6, each node and database had a virtual machine of 4 cores (8 for the primary) with a flush of 0.2 ms, joined
by tunnels. A further machine ran the same load and probes, with three runs of each row. Every replica's table had the primary's checksum. The p99 in ms:

| Replicas | WAL, MB/s (40 offered) | Native, 5 ms one way | 5 ms one way | 20 ms one way |
|---|---|---|---|---|
| 6 | idle | 5 to 6 | 21 to 27 | 35 to 41 |
| 6 | 25 to 26 | 84 to 101 | 196 to 7,758 | 252 to 614 |
| 2 | 22 to 23 | 70 to 97 | 148 to 534 | 176 to 197 |

**The target is missed under load, and the cause is not established.** With three readers on one standby, their connections inside the site showed round trips of 60 to 120 ms,
retransmissions and unsent bytes, while the replica that I sampled had no replay backlog and idle cores. So the network was short there. But the tail with one reader is still
about twice the native standby's, and the database never reached 40 MB/s. Next: time each hop under this load, and check whether the primary's scheduler holds back the remote standbys.
Replicas of one server also read the WAL once each, and could share one reader.
