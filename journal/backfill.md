# Joining at the newest checkpoint, and backfill

> **Partly replaced.** [one-fetcher](one-fetcher.md) replaced the catch-up and the repair. Detached ranges are now scrubbed ([remembered-damage](remembered-damage.md)), and their number has no limit ([history-sweep](history-sweep.md)).

A new standby copied the whole history from the primary, oldest first, and served nothing until it was done: 147 s for 2 GB under load, with a
peer in the same rack that had every byte. A standby with `history 30d` could not hand its log to a replacement, and one that lost its hold had to
choose between its last copy and following the primary. All three came from one rule: a log grows only at its end.

## The log on disk

| Option | Why not |
|---|---|
| A second `wal.Log` for each older range | Reads come for free, but joining two logs moves files between directories, with no single commit point. |
| A list of ranges in its own file | It and the manifest must change together. A crash between them makes released files, or a gap, part of the log. |
| Fill a hole through `Repair` | 512 KiB at a time, through the doublewrite file, under the flush mutex. |
| **Ranges in the manifest, files in the same directory** | Chosen. Detaching is "empty the log, but keep these files", and adopting is renames and then one write of the manifest. |

A detached range is read through a snapshot that looks like a whole log, so seeking and reading did not change. The manifest has room for 48 ranges, of
which backfill may start 24. A detached range is neither scrubbed nor repaired; a segment that fails a read is no longer offered to peers.

An operation to make a detached range the live log again was planned and not needed. An empty log starts at the primary's newest saved checkpoint, and
whatever is detached beyond that point the primary has, so it is simply cut.

## Who copies what

The replica decides and the host moves the bytes: a `Transfer` is a source and a range, and returns finished files. Passing history through the
replica, as repairs do, would have put a copy of every byte on the goroutine that acknowledges commits.

- **Stripes by position, not lists of segments.** A request for "the segments that end in (from, to]" needs no knowledge of their bounds, so four run at once without a round trip for a listing.
- **Verify, then adopt.** Adopting each segment as it arrives, as a detached range, needs no queue, but would serve it before its checksum chain is known. Segments now wait until they chain to the log. A forged last batch is caught only by that.
- **The primary publishes who has what**, cut to what the recipient lacks. Asking each member in turn was simpler, but gave no way to agree on who crosses the WAN. The table is empty, and so not sent, in a cluster in which nobody lacks anything.
- **One importer for each site.** Whoever has begun goes on, and otherwise the lowest ID begins. With the lowest ID alone, a later node would take over and fetch the stripes in flight again.
- **Catching up stays forward.** A paused standby could jump to the end and backfill, with no further mechanism. But its readers would meet a gap, and its hold would protect nothing. It was first fed by one peer through a relay order, and now [fetches in order](one-fetcher.md).

Ages were a surprise in the other direction. A replacement for a 30-day window needs the age of log that the primary released long ago. The index
is logarithmic, so keeping its samples of released log costs a few hundred entries, and no source has to send any.

## What the guards count

A resync no longer needs a guard, because it detaches. `MayDiscardHistory` and the evidence in a rejoin were deleted. Three rules were added:

- A report lists its detached ranges.
- If a member is to take over a long window, a holder with a shorter one does not count. It may expire the range a moment after the removal.
- A silent member was assumed to have nothing that its peers lack. With incomplete peers that is wrong, so the evidence assumes that it has everything unless a complete member reports and no incomplete one.

Log that is kept only for a hold was at first not guarded, and a review found two ways in which a paused standby then needed a resync under a primary that was still copying:

- **The last complete member was removed.** Putting the holds' positions into the reports was rejected: a lagging member's view of them is stale, and an incomplete
  primary cannot turn a position that it lacks into an offset. But a member that has finished its backfill has every hold, so the guard compares stored ranges, and such a member covers all before its end.
  A silent member also needs a report from the commit set, since a complete member that lags says nothing about the log after its end.
- **The complete members were down for 10 s.** The primary then called itself complete and dropped the hold. It now waits until every member has reported. The limit remains only while writes are
  refused and the standby could end that. The simulator's check had counted a stopped member as having no log, and excused any drop for which no holder was left, whatever had removed them.

A node that knew of damage in a detached range still counted as a copy of it. It now reports damaged history, which the guard already excluded.

## What the simulator found

The first 300 seeds passed. 100,000 did not:

| Seeds | Fault |
|---|---|
| 2 | An override appointed a node between its detach and its first batch. Its new log started at position 0, inside the detached range. |
| 25 | A standby dropped the table and needed it again between two reports, so the primary never sent it again. |
| 25 | A silent member was removed with no report at all. Some were the check's fault: a member of the commit set stays until its tail is copied. |
| 6 | Writes never resumed. A primary that knew no saved offset waited for its own backfill, and the only source waited to catch up. |
| 2 | A hold was clamped to the primary's first position, and so moved back as the primary backfilled. Every node would then have copied its long window. |
| 1 | The hold of a disconnected joiner moved on while the end of its join was being committed. |

A wrong guess: that a peer in the site always has the segment before the newest. It flushes lazily and reports every 100 ms, so one run in six fetched
that segment across the WAN. A peer that follows the end now counts as importing it.

Later sweeps of 20,000 seeds found one more. A restarted holder reports only what it knows to be saved, and a new primary took that for all there was. A
scenario found that two silent sources took turns at the newest stripe for ever, since each rested for 100 ms after a wait of 5 s.

Thirteen rules were removed one at a time, and a scenario fails without each. Two did not at first: nothing tried to remove a member with only a detached
range, and the faults of two scenarios were undone at once.

## Measurements

`benchmarks/join.py`, on one disk and a busy machine (load average 30 to 90 on 32 cores), so the latencies say little. `dd` wrote 703 MB/s and copied 531.

| Scenario | History | Current | Complete | Rate | Crossings, or p99 before and during | Flush |
|---|---|---|---|---|---|---|
| quiet | 0.90 GB | 0.43 s | 2.96 s | 305 MB/s | | 2.6 ms |
| peer | 1.15 GB | 0.30 s | 2.91 s | 396 MB/s | 3.15 and 11.56 ms | 0.7 ms |
| peer | 0.74 GB | 0.31 s | 1.62 s | 461 MB/s | 13.52 and 4.65 ms | 0.9 ms |
| peer, c337096ee795 | at least 0.5 GB | | not within about 90 s | | | |
| site40 | 0.99 GB | 1.87 s | 12.12 s | 82% | 1.10 | 3.6 ms |
| site150 | 0.72 GB | 1.56 s | 9.62 s | 75% | 1.07 | 11.5 ms |
| site150 | 1.00 GB | 1.67 s | 13.37 s | 75% | 1.05 | 3.7 ms |
| paused | 0.94 GB | | 3.27 s | 287 MB/s | 10.42 and 10.49 ms | 0.7 ms |
| segments | 2,606 | 0.26 s | 5.23 s | | | 2.8 ms |

The first runs started while the peer still lagged, and so showed 268 MB from the main site and 1.70 crossings. The script now waits for it.
At 150 ms, the time after the first node is current gives 85 and 89% of the link. A pacer in the copying nodes cannot see commits on a disk that it shares with
other processes, so the p99 needs separate machines.

## Separate machines

At `85b1168`, a virtual machine for each node: three of 8 cores in the main site, and 4 cores each for the peer, the new standby and the load. No delay was added between the sites. The window was 1.5 GB, and
`bench --rate 20000 --batch 16 --connections 8` ran for 240 s; a closed loop reached 60,800 records/s. The commit set's mean flush was 0.57 to 0.74 ms. Four probes of the link from the peer, with plain TCP,
gave 42 to 59 MB/s on one connection, and 81, 93, 103 and 126 on four.

Each round added a standby, paused it for 15 s once it was complete, and removed it. Times count from the start of `standby add`, and bytes come from each node's metrics. A p99 is the mean of those of each 100 ms, as in `join.py`.

| Round | Current | Complete | From the peer: history, relayed log | Rate | p99, 6 s before and during | Catch-up, all from the peer | p99, before and during |
|---|---|---|---|---|---|---|---|
| 1 | 1.46 s | 15.8 s | 1,141 and 122 MB | 80 MB/s | 11.3 and 13.8 ms | 523 MB in 10.7 s | 16.3 and 10.2 ms |
| 2 | 0.80 s | 14.0 s | 1,208 and 56 MB | 90 MB/s | 8.9 and 10.0 ms | 521 MB in 10.5 s | 8.9 and 8.4 ms |
| 3 | 0.98 s | 15.2 s | 1,208 and 61 MB | 84 MB/s | 8.8 and 11.6 ms | 459 MB in 7.6 s | 15.0 and 13.2 ms |

The main site sent no history. The primary sent the new writes, so the standby received 97 to 110 MB/s in all. The oldest 300 MB left the window before their turn. No append failed, and `verify` found the five replicas identical.

**Catching up misses 80% of the link.** It fills one connection, and on this network four carry twice as much. Backfill has four.

**The p99 misses 1.1 times, but the noise is larger than the effect.** Without a join it was 11.7 ms in the first 22 s and 14.5 in the last 45. Eleven times, commits took about 110 ms for 0.3 s: in each join, in none of the
6 s before one, and eight times outside joins. No flush took over 32 ms. In a later run without a join, most such delays coincided with those of a plain TCP echo between the primary and a synchronous standby, but four did not.
They often come 10 s apart, which suggested BBR's probe of the round trip. They remained with CUBIC, though the tunnel's connections were not changed. **Their cause is not established.**
