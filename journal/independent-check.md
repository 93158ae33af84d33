# The independent check

## Problem

The authors' tests check what the authors thought of. This check started from the requirements and the docs instead: list
every promise ([guarantees](../docs/guarantees.md)), record what clients send and get back under faults, and compare.

The machine had 32 cores and a load average of 25 to 300 from other work. The fault runs kept their data in memory unless
noted, and no run cut power. So none of this is evidence about flushes or speed.

## What the checker missed

Reading `internal/history` turned up no wrong check, but four things that nothing checked. All are now in the harness or its tests.

- HTTP clients: plain, conditional and idempotent appends, tails that move between nodes, ranges, single records and bounds.
- PostgreSQL under random faults. `TestPostgresSeededSchedule` destroys and restores the database in the middle of episodes.
- A failed pipeline must leave a prefix. The harness's pipelines never timed out, so they never failed.
- A read that names no node must end at or after every record that was saved before it.

To see that the new clients detect anything, six rules were broken in a copy of the source.

| Broken rule | Caught |
|---|---|
| HTTP ignores the producer | promise 10, episode 1 |
| HTTP reports a timeout or a deposed primary as refused | promise 10, episode 13 |
| HTTP ignores `expected_offset` | promise 11, episode 1 |
| HTTP ignores `min_offset`; HTTP reports no lag | promise 7, episode 1, both |
| The receiver reports WAL before it is saved | a lost commit, in the third restore |

## Go and HTTP clients

`epochlog faults run`, from 6b66b58 on under `nice -n -5`. A fault counts once for each process that it affects. Runs marked * allowed a pause of 2 s, which was
chosen beforehand because of the machine's load; the others allowed the promised 200 ms.

| Commit | Topology, records/s, seeds | Saved | Refused | Unknown | HTTP appends | Records read | Faults | Failovers | Violated |
|---|---|---|---|---|---|---|---|---|---|
| d24dc3a * | birchmoor, 1,000, 1 to 4 (1 just before that commit) | 680,694 | 18,004 | 39,491 | 189,371 | 14,307,519 | 1,479 | 115 | none |
| d24dc3a * | with relays and short timeouts, 1,000, 11 | 289,617 | 7,087 | 16,734 | 79,519 | 5,823,262 | 1,061 | 71 | none |
| 622dbee | birchmoor, 2,000, 5 | 610,180 | 15,270 | 33,978 | 146,449 | 10,320,336 | 532 | 43 | none |
| 622dbee | one synchronous standby, 1,000, 12 | 341,927 | 5,156 | 14,404 | 91,624 | 4,332,055 | 808 | 75 | 4 |
| 622dbee | birchmoor, 6,000 from 3,000 connections, 7 | 313,261 | 13,242 | 36,103 | 80,429 | 5,375,225 | 64 | 7 | 4 |
| 6b66b58 | birchmoor on disk, 40,000 from 3,000 connections, 7 | 4,505,725 | 134,901 | 296,401 | 1,023,218 | 62,230,078 | 34 | 2 | 11 |
| 0208d03 | birchmoor, 2,000, 6 | 314,095 | 7,047 | 12,718 | 77,994 | 5,478,739 | 353 | 16 | none |
| 0208d03 | with relays and short timeouts, 1,000, 13 | 168,236 | 3,257 | 6,935 | 48,011 | 3,538,765 | 596 | 33 | none |
| c09c0a8 | birchmoor on disk, 40,000 from 3,000 connections, 7 | 3,470,717 | 85,262 | 204,718 | 777,941 | 50,423,036 | 34 | 2 | 4 |
| 3b693ea | birchmoor, 2,000, 8 | 193,948 | 2,597 | 6,211 | 44,590 | 3,513,585 | 165 | 10 | none |

No run lost, repeated or invented a record. The last row repeats the check after the last fix.

## PostgreSQL

| Commit | Version, seed | Commits | Restores | Receiver faults | Log faults | Failovers | Commits lost |
|---|---|---|---|---|---|---|---|
| just before d24dc3a | 15.18, 1 | 48,340 | 9 | 82 | 299 | 18 | 0 |
| 7138696 | 15.18, 2 | 92,094 | 16 | 148 | 563 | 45 | 0 |
| 622dbee | 18.6, 3 | 31,176 | 11 | 87 | 413 | 32 | 0 |
| 0208d03 | 15.18, 4 | 36,461 | 8 | 67 | 251 | 24 | 0 |
| 3b693ea | 15.18, 5 | 22,558 | 4 | 41 | 175 | 15 | 0 |

## The soak

`epochlog faults soak` at 622dbee: 30 minutes of 40,000 records/s from 3,000 connections, on a disk that flushed 64 KiB in 0.19 ms,
with 52 replacements of a standby, each a removal and an addition. All 72,080,624 records were saved and read back, with no
failover. The command accepts 25% of growth, so here are the peaks of each quarter.

| Role | Resident MiB | Descriptors | Disk MiB |
|---|---|---|---|
| Primary | 372, 377, 382, 365 (398 between samples) | 3,046 to 3,047 | 452 |
| Synchronous standby that holds the clients' spare connections | 234, 235, 235, 235 | 3,038 to 3,039 | 450 to 451 |
| The other synchronous standby | 169, 170, 170, 171 | 37 to 38 | 450 to 451 |
| Async standby, the one that grew most | 159, 160, 160, 160 | 37 to 40 | 450 |
| Witness, the one that grew most | 29.4, 30.3, 30.8, 30.8 | 52 to 54 | 0.1 to 0.2 |

Goroutine counts were flat too. An earlier trial had shown the synchronous standbys still growing after 200 s. They make so little
garbage that they collect about every two minutes, so resident memory takes minutes to reach the heap goal. That goal stayed
within 1 MiB on every standby. The witnesses' rose by about 0.6 MiB, presumably the history of epochs, which is bounded at 8 MiB.

The soak's p99 was 77 ms and its worst pause 460 ms, at a median load average of 77. The load generator itself ran up to 238 ms late.

## Findings

1. **A standby did not catch up at full load.** In the run at 6b66b58, a wiped node behind a 40 ms link was still joining after
   114 s, and finished 3 s after the writers stopped. A lagging standby's quota is the newly saved bytes plus a catch-up rate, whose
   minimum is 8 MiB/s, but each slot discarded what the sender had not used. Missing one slot in six then cancels the gain. The soak's
   build predates fb4d4f6, until which every slot allowed a whole frame. Unused quota now carries over, up to 8 MiB. The cause was found
   by reading, not by measuring. With the fix (c09c0a8), the same seed recovered within 43 s. That is one run, whose
   timing put the node behind a 10 ms link, so it is weak confirmation.
2. **Four times, waits over 200 ms overlapped an async change.** One of 203 ms, and two spans of 2.5 s and 0.6 s of slow appends, came at a load
   average above 100; the first two began before their change was requested. One of 224 ms came during a join at full load, beside three
   other fault runs. Confined to 4, 6 and 8 busy cores, the load of 6,000 records/s had 5, 2 and 3
   such spans in 10 s without any change; unconfined it had none, with or without. That points to the machine, but does not prove it.
3. **`status` gave harmful advice.** For a primary that reached the witnesses but no standby, it suggested `sync_standbys 0`. It now
   suggests restarting the primary, which fails over without loss.
4. **`postgres trim` blamed the wrong cause** for a backup whose WAL had not arrived yet. It now says to wait for the receiver.
5. **Eight documented behaviours had no test on real processes,** and all held: the history windows, `max_hold_bytes`, `sync_eligible`, a
   failover pause, a primary in a remote site, a stalled reader, the privacy of records, and what clients see after an override.
6. **The deduplication window holds.** Of 90,000 HTTP producers that retried after a restart of every data node, 73,616 got their
   original offset and 16,384 got `expired`. Nothing was stored twice.
7. Not fixed: `dev add` prints the instructions for copying a bundle to a host, although it has started the node itself.
