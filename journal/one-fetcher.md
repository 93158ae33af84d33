# One fetcher for repair, catch-up and history

Saved log was copied in three ways, each with its own choice of source, retries and timeouts: a repair by two messages on the link, a catch-up by a relay
order to one peer, and [history](backfill.md) in stripes. Only the last used several connections or several holders. On separate machines a paused
standby got 50 to 61% of its link, and a standby whose next log the primary lacked always skipped it.

## How a catch-up reaches the log

| Option | Why not |
|---|---|
| Skip to the end, and backfill the gap | No further mechanism. But the standby gives up its hold, so a reader that follows it loses whatever is outside its window. |
| Fetch whole segments to files, and adopt them forward | Spares the replica's goroutine. But the log's writer, cache and journal would all have to jump, while shipping appends too. |
| Stripe the relay's link | Still one holder, which the primary chooses. It replaces nothing. |
| **Fetch stripes of batches into memory, and append them in order** | Chosen. The log gains no operation, and a repair is the same transfer. |

- **Positions are mirrored.** History asks for the segments that *end* in (from, to], and the others for the batches that *start* in [from, to). Each is the
  mirror image of the other, so the fetcher negates the positions of history and has each rule once. Neither side needs the bounds of a unit, and a batch
  that is longer than a stripe is sent once.
- **The window is a link's credit**, less what is unflushed. So a catch-up needs no more memory than shipping, and no constant of its own.
- **Connections are kept between stripes.** A stripe of batches has 4 MiB, and a handshake with a slow start would take longer than that.
- **A request names its term.** The repair on the link was safe because both logs were prefixes of one primary's. A source now refuses unless it leads or is attached
  in that term, before and after each read. Saved log alone would not do: a source that has missed an override has saved log that chains and is wrong.
- **The primary offers, and watches.** If the standby decided, the primary would first ship a whole credit across the WAN. It withholds shipping while
  the standby advances. After a stall it ships too, for a doubling time, so no fault of a peer can stop a standby.
- **A source that has timed out is the last resort**, and no longer rests. A repair often has only one, and would have waited 10 s for it.

Priority is the traffic class at the source. History also keeps only one transfer while anything more urgent runs. With none, the members that wait for this one to import would starve.

## In order, or skip

| The gap is | The standby | Why |
|---|---|---|
| On a reachable member | Catches up in order | It keeps its hold, and its readers every record (`TestGapThatAMemberCanFillIsFetchedInOrder`). |
| Left to the archive | Skips | See below. |
| Nowhere reachable, or writes are refused, or the fetch stalls | Skips | It may be needed for the commit set. |

The design had the archive's case in order too, because log after a gap is no use to a restore. But a restore and a reader use the archive through the same calls, so
they meet no gap (`archive.TestAbsentStandbyReturnsWithoutAResync`). In order, a standby that was away for three days at 40 MB/s would download 10 TB in order to release it, and
serve stale log for a day. In `TestGapThatWasLeftToTheArchiveIsSkipped` its link needs 20 s for the gap, and it is current within 3 s.

## What the tests found

10,000 random seeds failed 4 times, as often as before (38 in 100,000), and all in the account of history. 800 with an archive passed.

- A standby with a full disk was offered a catch-up, so its link never ran out of credit. It is now offered none.
- Five scenarios slowed a new member's link to keep it incomplete. That link barely carried the primary's control messages, so a swap took 3 to 11 s, and the member
  was sometimes complete before the scenario began: 2 seeds in 60 before the change, and 4 after. They now slow only its history.
- By hand: the progress bar showed 5% at 15%, and the bytes to go rose when a source was paused. Both had left out the segments that wait for their successor.
- A standby's lag came from claims that were thinned by dropping every other one. That leaves exponential gaps among the oldest. They are now evenly spaced.

## Separate machines

A virtual machine for each node, of 4 or 8 cores, with 1.5 GB of history. The load was 40,000 records/s of 1 KiB in batches of 16. With 3,000 single writers the
primary's network tunnel took 95% of a core, and the asynchronous standbys got 27 of the 41 MB/s, so these machines do not carry that. Plain TCP from
the peer gave 68 MB/s on one connection and 138 on four.

| Change | Runs | Result |
|---|---|---|
| One fetcher, four kept connections | 7 joins | Current in 0.24 to 0.65 s. From the peer 125, 71, 122, 127, 118, 121 and 110 MB/s. In the second, the peer had entered the commit set. |
| | 7 catch-ups | 126, 132, **68**, 134, 129, 123 and **67** MB/s |
| Eight connections | 1 catch-up | 116 MB/s, where plain TCP between those machines gave 68 to 319 |

**Two catch-ups ran at exactly the rate of one connection.** First guess: the standby had caught up and lingered. A trace by the second showed a steady 67 MB/s. Second guess: the
connections shared one path. Twelve probes with four connections all gave 133 to 139, which seemed to refute that. But their source ports were consecutive. With random
ports, half of the pairs and 3 of 12 groups of four got half the rate. The network hashes connections over two paths, as a bonded link does, and a kept connection keeps its luck. Batches now use eight, and nearby history
dials anew for each stripe.

Commit p99, as the median of those of each 100 ms, was 8.2 ms during these events against 7.8 outside, and in a second run 6.9 against 7.6. Single events had 6.2 to 9.2, and one 13.1.
The stalls of about 200 ms come as often without a join.

A new site of three nodes, behind 100 MB/s:

| Round trip, load | Change | Result |
|---|---|---|
| 40 ms, none | | Plain TCP 97 MB/s. The importer was complete after 17.5 s (88 MB/s), the last node after 21.5. One crossing. |
| 40 ms, 41 MB/s | | **The lag grew steadily, to 8 s.** History and new log have different senders, so no scheduler saw that they shared a link. |
| | History waits while its node lags | Lag 0.1 to 0.5 s on two nodes and up to 1.5 on the third, with 85 to 102 MB/s on the link. |
| 150 ms, none | Four new connections | Plain TCP gave 18 MB/s on one connection, 69 on four and 78 on eight. The copy made about 45. The link emulator has no TCP window, and had shown 87 to 89%. |
| | Eight kept connections | 75 to 85 MB/s while all eight ran, and 66 from current until complete. One crossing. |
| 150 ms, 41 MB/s | Either | **The site lagged by 3 to 7 s.** The relay's link from the primary carried only 35 to 41 MB/s, so history mostly yielded. The cause is not established. |

At 150 ms the logs showed two more faults. A node that was not yet confirmed closed the primary's link, and the redial cost 0.75 s in three starts of five; it now answers once it is confirmed. And standbys alternated between
their relay and their fetcher, because a fetching one did not count as short of network. With a peer in the site, a node was then current after 0.9 s at 40 ms, and after 2.05 s at 150 ms, where its peers lagged by 2 s.


## A faster network

Other machines, at `0dd94f8` unless stated: 6 cores for the primary, 4 for each synchronous standby and 3 for the others, 40 ms away. The window was 2 GB, the load as above, and the primary's mean flush 0.31 ms.
Rates are from the receiver's interface, so they include new log. A p99 is the median of those of each 100 ms.

| Plain TCP, eight connections | Current | Join | p99, 6 s before and during | Catch-up after 15 s | p99 |
|---|---|---|---|---|---|
| 253 MB/s | 0.41 s | 189 MB/s | 23.4 and 19.0 ms | 164 MB/s | 22.8 and 29.3 ms |
| 282 | 0.37 | 255 | 49.3 and 49.3 | 142 | 13.6 and 13.3 |
| 256 | 1.12 | 166 | 10.0 and 14.2 | 176 | 10.1 and 8.8 |

Over the whole run the p99 was 13.3 ms outside these events and 17.3 inside, and the longest append took 984 ms. Two more joins were current after 0.69 and 1.36 s.
`9caaa5da337e`, which already backfills, joined at 227 MB/s in one run. At `1c0583a`, catch-ups after 25 s made 198, 168 and 160 MB/s, against probes of 268, 189 and 267.

**The limit of a catch-up is not established.** It is not the node's CPU, of which a profile showed 0.3 cores, nor the schedulers, which held it for 0 to 1 s of 8. The window of 32 MiB behind the slowest
of eight connections is the next suspect; a larger one was not tried. One catch-up after 40 s fell to about 20 MB/s for 15 s, and averaged 71. An execution trace ran for part of that time, which may be the cause.

With over 163,840 segments of one batch, three joins were current after 0.36, 0.39 and 0.38 s, and the last was complete after 68 s. The three main nodes shared one machine.

A new site of three nodes at `1c0583a`, 150 ms away behind 100 MB/s, of which plain TCP got 86 to 91. One node started 5 s before the others.

| Load | Current | Result |
|---|---|---|
| None, two runs | 2.8 and 3.9 s for the first node, 1.0 to 1.1 s for the others | Complete after 27.8 and 28.5 s, and the others 1 s later. 2,007 and 2,008 MB of history crossed, of a log of 2,042. |
| 41 MB/s, two runs | 2.2 to 6.5 s | **The lag grew to 10 and 14 s.** Each node received 31 to 39 MB/s. The cause is not established. |
