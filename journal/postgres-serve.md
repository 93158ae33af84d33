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
- A promotion stops the walreceiver at once, whereas it drains `restore_command`, unless it arrives during a call that fails. A streamed replica therefore depends on the fence to be complete.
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
about twice the native standby's, and the database never reached 40 MB/s.
Replicas of one server also read the WAL once each, and could share one reader.

### Each hop

A temporary build logged the time at which each position passed each hop, and the walreceiver's replies gave its write and flush. `-visibility 3s`, PostgreSQL 15, two replicas, old (`e940bb9`) and new (`8b808e3`)
alternately, three times. The 32 cores had a load average of 68 to 122 from other work, and a flush took 0.15 to 0.73 ms. No quiet run was made. The range of p50 / p99 in ms, 5 ms away:

| Hop | Idle, old | Idle, new | Load, old | Load, new |
|---|---|---|---|---|
| Saved, until the standby's slot | 7.3–8.0 / 13–15 | 0.0 / 0.1 | 5.4–5.5 / 11–12 | 3.3–3.7 / 10 |
| Grant, compression and send | 0.3–0.4 / 3 | 0.2 / 3 | 0.6–0.9 / 9–29 | 0.5–0.6 / 6–33 |
| The link, until the standby may serve it | 5.4 / 9–11 | 5.3 / 7–10 | 5.8–6.4 / not valid | 5.6–6.4 / not valid |
| The read in `serve` | 0.2 / 1–3 | 0.2–0.3 / 1–2 | 0.7–0.8 / 4–5 | 0.5–0.7 / 2–6 |
| The walreceiver's write | 0.3–0.4 / 1–4 | 0.3 / 1–4 | 0.8–1.1 / 22–44 | 0.7–1.0 / 22–27 |
| Its flush | 0.5–1.5 / 4–7 | 0.7–1.0 / 4–11 | 0.8–1.6 / 7–10 | 1.1–1.2 / 7–16 |
| **Commit to visible, p50** | 15.8, 16.0, 16.7 | 7.1, 7.3, 7.8 | 16.6, 16.6, 18.4 | 14.5, 15.4, 16.6 |
| **p99** | 25, 22, 25 | 11, 12, 16 | 39, 44, 51 | 37, 47, 50 |
| p99, `wal_init_zero = off` | | | 28, 32, 32 | 29, 41, 30 |
| The same two, 20 ms away | 39, 38, 43 | 26, 26, 33 | 52, 56, 63; 41, 47, 48 | 46, 55, 55; 43, 55, 101 |

The load reached 23 to 39 MB/s. The link's p99 is not valid because the trace skipped a standby while it was warm.

1. **Idle, the commit missed its slot.** The first acknowledgement of a batch used up every standby's slot before the batch was saved, so it waited for the next tick. A slot now stays open until there is log for it.
   That alone gave the median of 7.8 ms. Each slot also began with an empty frame, sent before the commit's reply, which is gone.
2. **Under load the largest term is PostgreSQL's own.** The walreceiver fills each new segment with zeros, 2.5 times a second. With `wal_init_zero = off` the write's p99 falls to 7–20 ms, the native standby's
   from 7–17 to 2–9, and the flush's median rises by up to 0.5 ms. The benchmark never reaches a restartpoint, so it recycles no segment; a replica that does should suffer less, which I did not measure.
3. **The scheduler's pauses make the outliers.** Nearly every wait of over 3 ms for a grant was a pause, none a drain, and at most two in a run the rate limit, on a loopback that is never full: waiting for a core looks like a queue.
   In one trace, pauses and the next candidate's priority left the far standby 6 MB and 150 ms behind. A pause is now bounded by what the lower classes can have queued. The p99 of a pause's length fell from 20–36 to 12–28 ms,
   but **the p99 of visibility under load did not measurably improve**. Over 24 seeds, the simulated full interface failed once instead of three times, and the warm candidate's test 14 times both before and after.
   Pauses are my guess for the separate machines too, where the network was short.
4. **A compressed standby waits twice**, for the period and then for its slot, which is the p99 of 10 ms. Sending to all at the period's start would halve it, at the price of a burst ahead of commits. Not tried.

Wrong guesses: that `serve` reads in small steps (under 1 ms at the median), that the saved offset or the standby's flush delays readers (the frame carries the offset, and reads wait for no flush),
and that stripes, which take round trips to dial, caused the outliers (they start at 128 MiB/s).

Commits on nine nodes, old against new, p50 in ms, on the same busy cores: at 100 records/s 2.08, 1.79, 1.53 against 2.19, 1.73, 1.96, and at 4,000 1.88, 2.27, 1.93 against 1.61, 2.60, 2.46.
The ranges overlap, so a small cost is not excluded. The primary's CPU time at 100 records/s halved, and a synchronous standby's did not change; an asynchronous one's was not measured.

### With `attach` and default segments

`-visibility 3s`, PostgreSQL 18.6, two replicas, everything on a noisy virtual machine of 8 cores with a flush of 0.09 to 0.14 ms. The load reached 33 to 38 MB/s. The p99 of each round, in ms:

| Variant | Native, no link | 5 ms away | 20 ms away |
|---|---|---|---|
| `5b08b33`, idle | 1.5, 1.5, 1.4 | 7.7, 7.8, 7.7 | 23, 23, 23 |
| Under load | 52, 55, 55 | 136, 64, 64 | 373, 84, 84 |
| and `wal_init_zero = off` | 3, 3, 5 | 158, 25, 47 | 93, 36, 48 |
| and the first [polling bound](polling-bound.md), two runs | 3 to 6 | 716, 24, 40; 159, 54, 84 | 279, 39, 42; 370, 52, 63 |
| and a `ShipInterval` of 1 ms, alternating with those | 5 to 13 | 203, 174, 44; 44, 44, 189 | 533, 242, 63; 90, 102, 133 |

With default settings, the later rounds are the link's delay plus 4 to 10 ms behind a native standby, whose own zero-filling exceeds the target. A shorter interval was worse in the later rounds, and was dropped.
**The first loaded round of a cluster lags by up to 0.7 s, and the cause is not established.** A rate limit or a reader's credit that starts low would explain it.
