# The independent check

The checks are in the order in which they were made. [The seventh](#the-seventh-check) is that of release 0.4.0.

## Problem

A feature's own tests check what its design anticipated. This check started from the requirements and the docs instead: list
every promise ([guarantees](../docs/concepts/guarantees.md)), record what clients send and get back under faults, and compare.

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

# The second check

Since 9b176d4 the node had got event loops with inline flushes, the Release frame, read leases, new pacing and held Locates, the client a
bound on its connections, and `restore-wal` a read-ahead. So the check was repeated. Runs are at 9e9af9f unless noted, each on an 8-core
virtual machine of its own with a real disk. **No run lost, repeated, reordered or invented a record.** Only the 200 ms of promise 4 was exceeded.

## A second checker

One checker can have blind spots. So a throwaway recorder, built only on the public client and `net/http`, wrote
every call and result to a file, a script drove `epochlog dev`, and a Python program compared the file with the final log, which had to be equal on every node.
It added what the harness lacks: one writer alone for seconds at a time (the inline flush), clients that close after one to three appends or in the middle of one,
timeouts of microseconds, records of 12 B to 1.5 MB, and up to 300 stalled readers on one node. It keeps the whole log, so it says nothing on release (promises 5 and 9).

It found all nine corruptions of a good history, and six of seven broken builds:

| Broken rule | Reported as |
|---|---|
| The primary does not wait for its standbys | 14 saved writes lost; 5,938 saved while a synchronous standby was frozen |
| No deduplication | 600 appends stored twice |
| `expected_offset` is ignored | 1,031 conditions ignored |
| Staleness is 0 | 182 lags understated |
| `min_offset` is ignored | 2 reads |
| A revoked lease resumes its message from the start | 84 garbled HTTP streams, and gaps. So the workload does revoke leases. |
| The submission queue is reversed | Nothing. Presumably the sequence check refuses the later append and the client resends it. |

| Runs | Saved | Refused or conflict | Unknown | Records read | Faults | Violated |
|---|---|---|---|---|---|---|
| 13 of 200 to 360 s: mixed, lone and closing writers, stalled readers, the race detector, upgrades | 6,751,660 | 787,563 | 564,720 | 565,226,234 | 1,158 episodes, 475 failovers, 135 recoveries | none |
| 7 minutes with a machine for each process | 653,293 | 35,618 | 63,336 | 34,749,945 | 29 power losses, 9 partitions, 6 disks capped at 10 IOPS | none |

The 1,158 include 61 that emptied two disks of the commit set and a witness's, 123 old disks, and 61 freezes of a witness majority with a synchronous standby,
in which none of 6,592 appends was saved. The longest wait of a long-lived Go client in 57 async replacements was 79 ms, or 121 under the race detector. A removed node refused all 366 reads and appends.

**Upgrades.** Four of the 13 began on 9b176d4, with faults, and with clients of both versions throughout. Two then followed the runbook's rolling upgrade, and two killed
every process and reopened the directories with the new build. They held 290,000 to 615,000 records and 67 to 82 epochs at that point, and all were there afterwards.
One more of each kind had passed on 7d7e793.

## The harness

| Topology, records/s, connections, seed | Saved | Refused | Unknown | Records read | Faults | Failovers | Violated |
|---|---|---|---|---|---|---|---|
| birchmoor, 2,000, 100, 9101 (7d7e793, in memory) | 498,088 | 10,565 | 24,720 | 10,980,567 | 389 | 26 | none |
| birchmoor, 2,000, 100, 9201 | 820,453 | 18,586 | 37,275 | 15,803,653 | 612 | 46 | none |
| birchmoor, 10,000, 1,000, 9202 | 3,173,817 | 81,351 | 197,752 | 49,180,149 | 370 | 29 | none |
| birchmoor, 300, 8, 9203 | 118,769 | 1,884 | 4,465 | 4,677,746 | 632 | 39 | none |
| small with the race detector and a pause of 5 s, 300, 100, 9204 | 75,038 | 2,680 | 6,533 | 1,883,264 | 354 | 23 | none |
| small, 20,000, 3,000, 9205 | 4,201,111 | 186,987 | 566,895 | 35,780,069 | 202 | 24 | 4 |
| with relays, 2,000, 100, 9206 | 698,553 | 9,191 | 21,883 | 13,725,422 | 874 | 72 | none |
| birchmoor, 300, 1, 9207 | 64,682 | 137 | 651 | 2,406,195 | 420 | 26 | none |
| birchmoor on the 32-core machine, 40,000, 3,000, 9401 | 7,237,168 | 124,621 | 312,238 | 104,252,898 | 157 | 10 | none |
| `observe`, 11 minutes with a machine for each process, 15,000, 3,000 | 6,769,426 | 205,080 | 669,983 | 116,306,441 | see below | 12 | none |

The last had 15 power losses (9 of one machine, 4 of a site or its data nodes, 2 of all 14), two emptied disks, two partitions, a freeze, a slow disk and a standby
change. `verify` then found nine identical replicas. As [before](separate-machines.md#thirty-minutes-of-faults), these power losses keep completed direct writes.

| PostgreSQL, seed | Commits | Restores | Receiver faults | Log faults | Failovers | Commits lost |
|---|---|---|---|---|---|---|
| 15.18, 9102 (7d7e793, in memory) | 41,644 | 13 | 86 | 322 | 24 | 0 |
| 15, 9301 | 72,642 | 17 | 155 | 678 | 42 | 0 |
| 15, 9302 | 46,397 | 18 | 160 | 658 | 42 | 0 |
| 18.6, 9303 | 83,086 | 17 | 143 | 465 | 41 | 0 |

## The second soak

30 minutes of 40,000 records/s from 3,000 connections with 52 replacements, on the 32-core machine which was otherwise almost idle. A flush took 0.31 ms.
All 72,080,838 records were saved and read back, with no refusal or failover. Peaks of each quarter:

| Role | Resident MiB | Descriptors | Disk MiB |
|---|---|---|---|
| Primary | 354, 338, 337, 356 (370 between samples) | 3,045 to 3,046 | 449 |
| Synchronous standby with the spare connections | 236, 238, 239, 239 | 3,037 | 449 to 451 |
| The other synchronous standby | 170, 171, 172, 179 | 37 | 451 |
| Async standby, the one that grew most | 161, 161, 162, 162 | 36 to 37 | 449 |
| Witness, the one that grew most | 27.4, 28.5, 29.0, 29.3 | 46 to 51 | 0.1 to 0.2 |

The 7 MiB that one standby gained in the last quarter were not examined. The primary used 3.1 cores and a synchronous standby 0.44, with every link through the emulator.
The p50 was 1.7 ms, the p99 18.8 ms, and **the worst wait 294 ms**. The host stole 4.1% of the CPU time overall, but 10 to 29% in each half minute of the first four,
up to 35% in 5 s, and 8 to 15% in the last two minutes.

The soak did not record when that wait happened, so it now does, and three short ones followed.

| Soak | Longest wait in a replacement, ms | Conditions |
|---|---|---|
| 26 replacements in 10 minutes, nearly back to back | 27 to 157, and **once 261** | The same disk. The project's CI was running on the machine. Steal was 1 to 3% around the 261. |
| 8 in 93 s | 10 to 18 | A memory-backed disk, so only a diagnosis |
| 6 in 86 s, on the [last commit](#the-last-commit) | 21, 35, 191, 79, 130, 51; between them 11 to 31 | The same disk, a quiet machine, 1.8% steal |

**So the long waits come with the replacements, and only on the disk,** which takes nine logs. The suspects were the soak's deletion of the standby's 450 MiB on the
shared file system, and the large writes with which a seeding standby flushes its backlog since 53583b9. A run with pauses between the steps separated them: in three replacements,
every wait over 30 ms (34, 31 and 102 ms) came within 0.3 s of `dev wipe`, and none during a removal or an addition. An earlier such run, without timestamps, had three spikes too: 36, 121 and 91 ms.
So the deletion, which on separate machines would not touch the primary's disk, is the likely cause of the 294 ms as well. That wait itself was not traced, and deleting 448 MiB of
unrelated files written by `dd` showed no wait over 28 ms in three tries, so the mechanism is not known. The soak's workload was left as it is.

## The last commit

Four commits followed 9e9af9f, chiefly one that reads a busy connection again without epoll. So three short runs were repeated on 912dc14 plus the fixes to the soak's report and to `TestReadAhead`,
at once on 12 cores, in memory. None violated a promise. The long soak, the upgrades and the power losses were not repeated.

| Run | Saved | Records read | Faults | Failovers |
|---|---|---|---|---|
| The harness, 1,000 records/s, seed 9501 | 94,726 | 2,849,148 | 201 | 13 |
| The second checker | 228,126 | 11,746,145 | 39 episodes | 15 |
| PostgreSQL 15, seed 9502 | 23,298 commits | 4 restores | 138, and 46 of the receiver | 10 |

## Findings of the second check

1. **Seed 9205 exceeded 200 ms in 2 of 24 async changes,** with waits of 220 and 223 ms. The second began before its change was requested. The 8 cores also ran the load generator.
   The same load without any change or fault, on two such machines, had a longest wait of 149 and 181 ms in 100 s, and over 100 ms in about half and a tenth of the seconds.
   So the machine leaves almost no margin, but the control did not itself pass 200 ms.
2. **A wrong control.** `faults observe` at that load waited 2 to 6 s without any fault, with 9b176d4's nodes too. Its short timeouts are always on, which filled the 8 cores,
   probably with the handshakes of HTTP clients that gave up. The control above has them off, as `faults run` has during a change.
3. **The soak could not say when its worst wait happened.** It now reports the longest wait during and after each replacement.
4. **`TestReadAhead` failed whenever the tests ran detached from a closed shell.** `ServeReadAhead` stopped once its session's leader was gone, which is right only under PostgreSQL.
   The command now watches the session. The test failed before and passed after the change in such a session.
5. Two single failures that were seen earlier did not recur: a `dev add` that hung (480 additions under load), and a failure of `go test -race ./client` (12 runs).
   Not fixed: `dev add` does not notice if its process exits, and then waits for the join forever, which would look the same. That is from reading the code.

# The third check

It followed the fixes for the faults that users found in `c337096ee795`, and was made independently of them. The code kept changing meanwhile,
so each result names its commit. The machine's load average was 20 to 50.

## What was run against each promise

"By hand" means the real binary on a development cluster, at `8b673f9`, with the reported steps and a variant.

| Promise | What was run | Result |
|---|---|---|
| 1, 2: a saved write survives | By hand: the segment's last block zeroed on three disks, 2 s after the last append; a deleted data directory, doublewrite file and witness directory; all witness disks emptied. | The log was whole, or the cluster waited. Each process stopped. `--trust-disks` recovered. |
| The same | The block of the *last completed* flush zeroed on all three disks, within a second. | That record was lost silently. Every copy was destroyed, which is outside the fault model. |
| 1, 7: only this cluster's log | Another cluster's `log/` without `owner.json`: shorter, longer, and on the node that a recovery appoints. | Accepted until then. **Fixed** by [comparing checksums](lost-storage.md). |
| 3: no false failover | 8,000 native writers, and a primary moved to one core, twice. | No failover, and no refusal. |
| 5, 9: exact holds | By hand: a dead and a paused standby across two kills of the primary. | No resync, and the log was released. |
| 7: nothing stale | By hand: `read --after` an override, before and after the offsets were reused, also following. | Refused as diverged. |
| 11: faults cost only time | 100,000 seeds, twice. | See below. |
| 12: the caller's bytes | 160 appends of up to 5 MiB beside `GetBounds`. | None corrupt; 53 and 55 with the released commit. |
| 14: the last copy | By hand: removal, resync and a shorter window, also of a dead member after a longer policy. Windows without a unit. `trim`. | Refused, or named who keeps the records. The simulator found **three ways past the guard, now fixed**. |
| A `COMMIT` is restorable | By hand: stray appends, windows, plain trims, damaged backups, `--skip-partial` and a promotion, two hosts in the DSN, a fast stop while the log is frozen. | All refused, 101 of 101 rows, and a stop in 6 s. |
| `postgres trim` proves its backup | A standby of a diverged copy, with a restartpoint from before the divergence. | **Fixed** by [comparing its WAL](postgres-trim.md). |
| Input and secrets | Five ambiguous JSON bodies, 200 million empty lines, eight malformed DSNs with a password, a key that everyone can read. | All refused, within 159 MB, and no password shown. |
| Timeouts count progress | A read beside the same client's slow upload. | It timed out. **Fixed.** |

Only the features' own tests were run for slow uploads and links, a full buffer during a failover, unreadable sectors, a hung flush, clock steps, a suspend, silent nameservers,
removed certificates, the dashboard and the upgrade.

A shorter window in `policy set` needs only `--yes`. That stays: the command names the new window and says that records go, so nothing that a window *still* covers is lost,
and it is the remedy for a full disk.

## Overload

`BenchmarkOverload` and `BenchmarkGoroutinesOnOneClient` at `e17d466`, two runs each. The machine had 32 cores, nothing else to do and a flush of 0.26 to 0.41 ms, but its
host took away 60 to 260 core-seconds in each run of 30 to 50 s. Three nodes and the load shared it.

| Load | Best rate with less load | At ten times the budget | Share | A small append afterwards |
|---|---|---|---|---|
| Native, 128 KiB | 525, 614 MB/s | 558, 416 MB/s | 106%, **68%** | 65, 142 ms |
| Native, 1 MiB | 699, 701 MB/s | 541, 597 MB/s | **77%**, 85% | 76, 124 ms |
| HTTP, 127 KiB | 447, 543 MB/s | 701, 610 MB/s | 157%, 112% | 29, 51 ms |
| HTTP, 1,000 KiB | 651, 650 MB/s | 748, 744 MB/s | 115%, 115% | 45, 70 ms |
| One client, 4 KiB | 91,450, 90,669/s | 74,687, 84,589/s | 82%, 93% | |

Nothing was refused, and every record of the node's runs was read back. The target of 80% is **missed in two of four native runs**, and the cause was not profiled.
In the worst, the load's process ran out of file descriptors with its 14,080 clients.

## The seeds

At `1ca5d40`, 11 of 100,000 failed.

| Seeds | Cause |
|---|---|
| 47527, 53181, 81885, 97363 | An unreachable member was assumed to have no last copy, because the policy's window had become as long as its own. |
| 8110, 81356 | A member that was cut off, or had restarted, measured a window from too early an end. |
| 42652 | A member's report dated from before its window grew. |
| 54252 | A resync counted on a member whose shorter window expired at that moment. |
| 25522, 71596 | A late report of an empty disk demoted a witness that had caught up, just after another lost its disk. No majority was left. |
| 59988 | The fault model destroyed the disk of a witness whose removal the others had not applied, and then gave no override. |

At `65b326c`, just after members began to copy history from each other, 69 failed: 37 on progress, 25 on history, 5 on holds, 1 on a halt and 1 on a wrong check.
`b73aad8` addresses those of that feature, partly by narrowing two checks: the last copy under the policy's window is checked only while that window has never changed, and a hold
may be dropped after writes were blocked for 9 s. In seed 59845, a failed sync in the background left a node that neither wrote nor exited; it now exits. The sweep was not repeated after that.

## The tests that changed

Every test function and simulator check that differed from `c337096ee795` was compared at `4ddd379`. Four had become weaker, and are restored: the aging of a read view, the bound on a session's
requests, flipped bits in the current witness format, and the calls at which a truncation crashes. [Three checks of the simulator](simulator-mutations.md#the-third-round-after-the-replica-lost-its-io) could not fail.

# The fourth check

It covered traffic classes, slow-member swaps, stripes, backfill and the archive, and was made by someone who wrote none of them. The sweeps and the
runs on separate machines used 32 virtual machines. The receiver in the primary was not exercised.

## Faults of the product

None lost an acknowledged record inside the policy's window. Each has a test that fails without its fix.

| Found by | Fault | Fix |
|---|---|---|
| Reading `8ddc1f1` | A payload of 32 KiB or more that was damaged in the primary's memory was flushed. The standbys would refuse it for ever, and without one it was acknowledged. | `2bfc3e7`: the flush verifies it, and the primary halts. That is one more CRC pass on the flushing goroutine, whose cost was not measured. |
| Seed 91527 | A new log was flushed although its mark as incomplete could not be stored. After a restart that node led, and released log that a standby was held for. | `53d0e1f` |
| Seed 32645 | A primary with damage across its saved position was neither repaired nor deposed, and writes stopped for good. | `53d0e1f` |
| Seed 53729 | A member waited for ever for history that was damaged on its only holder. | `53d0e1f` |
| Seed 57157 | A synchronous standby measured the policy's window from the end that it knew to be saved, so a shorter window gave up three records without a refusal. | `9aef8bd` |
| Seeds 62502, 101750 | A retiring primary left while its successor was still backfilling, with the only log that was held for other standbys. | `665e08a`. A retiring member that fails or is slow is still replaced at once. |
| `TestPausedStandbyCatchesUpFromItsSite`, seed 5 | The order to its feeder expired during the pause, so the backlog crossed the WAN. | `033c7bc`, with that seed as its test |

Seed 408 and at least 34 like it waited minutes for a silent source; `af1c99d` fixed that meanwhile. A log of another cluster with other terms still stops the node, because
the primary's might be the foreign one, but the error now says so. Seed 726 at `cd2c920` and seed 54252 both needed a resync that discards log. A resync now detaches it, which every seed checks.

## Faults of the checks

**The two checks that `b73aad8` narrowed were too weak.** Any change of the policy's window, at any time, turned off the check of last copies, and so did any lagging member if the subject was in the commit set.
Now only a silent member's log from before a change is exempt, and the check runs again when a retiring member leaves. That found seed 57157. A hold could be dropped for a member that was
caught up, since no other log *contains* the end. Now the primary must lack that log. That found seed 62502.

These were wrong in the other direction, and were changed. Each excuses something, so each deserves a second look.

| Seed | What the simulator held against the product |
|---|---|
| 43569 | A truncation that began in one term, and crashed after a later term had saved that tail from another copy. |
| 133142, 171139 | An emptied log whose saved part had been released; diverged log that was detached, and so kept. |
| 428264, 478779 | A joining member that quarantined its log from a damaged segment, having learned of its resync in the same step. |
| 69033 | An append that a deposed, running primary stored in the log that an override had given up. |
| 216415 | The age of log, counted from before the node was confirmed. The node counts from then on, also when it releases. |
| 20513, 24720 | A halt for lack of space in a truncation. The simulated file system had ended a direct write inside a block. |
| 50938 | A client that was cut off while every node that it knew was removed. It needs a new context, which the manual now says. |
| 1138 | The only other member of a commit set was destroyed just before it was proposed, while the primary had a flipped bit. |
| 45024 | Three of five witnesses had lost data, one of which counted as intact while its demotion was pending. `--trust-disks` is needed. |
| 225982 | Two *removed* witnesses kept running, both with a damaged disk. They were a majority of their former group, and **gave an old epoch a second configuration**. Nothing on their disks can prevent that, so the guarantees now say to stop them. |

One `faults run`, seed 9630, reported a wait of 246 ms against promise 13. The standby that it slowed was entering the commit set at that moment, to replace a remote stand-in.
The episode now leaves such standbys alone.

## The tests that changed

Compared with `9c04a6d`, the truncation's crash points now reach every call. The hold scenario, the compression test and `isCommitSetInMainSite` assert the same as before. The reader's check
accepts only saved markers without records that precede what was read. The tests of pacing, quotas and a refused resync went with their mechanisms.
The witnesses' fault model allows `--trust-disks` in one more case, which weakens the check of progress but none of safety.

`TestOverrideEndsTheStoredHolds` and `TestHaltedWitnessesAdoptOnlyTheConfigurationOfAMember` catch the two mutants that nothing caught. The late report of an empty disk already had a scenario, which fails without its fix.

With eight seeds for each scenario, four still fail. `TestWarmCandidateDoesNotFloodAFullInterface` and `TestAsyncStandbysLagOnAFullInterface` exceed their 25 ms. Over 12 seeds, the first's queue
was 14 to 33 ms, 14 to 31 without any stall, and 7 to 16 without async standbys, so the cause is [the scheduler's probing](traffic-classes.md), not a warm candidate. It is not fixed.
The forged segments and the hold that moves to the archive each have a seed that never reaches the state under test.

## The runs

A seed replays only at its own commit, and the first sweeps ran with the tightened checks before those landed.

| Commit | Seeds | Failed |
|---|---|---|
| `f1554ee` | 1 to 100,000 | At least 110; 65 came from a first, wrong version of the check of retirements |
| `af1c99d` | 1 to 100,000 | At least 9 |
| `53d0e1f` | 1 to 100,000 | 2 |
| `9aef8bd` | 100,001 to 196,000 | 3 |
| `a49b2ae` | 200,001 to 300,000 | 2 |
| `a7186b7` | 300,001 to 400,000 | 0 |
| `c2e8d67` | 400,001 to 498,000 | 2 |
| `adbb7dc` | 1 to 100,000 | **0** |

Fresh seeds found about two failures in 100,000 until the end, so another range may well find more.

`faults observe` offered 5,000 records/s of mixed sizes from 500 connections and 2,000 goroutines on shared clients. Six nodes, three witnesses and an S3 server each had a machine.
Each run had power losses of single machines, of a site and of everything, freezes, partitions, capped disks, an emptied disk in the main site, and a standby that was removed, emptied and backfilled.
In the first two, a standby was away until its hold had moved to the archive, and came back from there. After the first, `verify` found six identical replicas and an intact archive.
`faults run` lasted four minutes at 1,000 records/s, on an 8-core machine for each seed.

| Run | Commit | Saved | Records read | Failovers | Violated |
|---|---|---|---|---|---|
| `observe`, 300 s | `f1554ee` | 986,887 | 21,435,660 | 5 | none |
| `observe`, 170 s | `9aef8bd` | 597,648 | 14,127,925 | 7 | none |
| `run`, seeds 9624 to 9631, 1,563 faults | `f1eeed4` | 3,726,490 | 62,148,550 | 95 | 13, once; see above |
| `run`, seed 9630 and five new ones, 1,143 faults | `c2e8d67` | 2,707,777 | 44,250,351 | 82 | none |
| `observe`, 170 s | `adbb7dc` | 578,512 | 13,918,209 | 5 | none |
| `run`, seeds 9828 to 9831, 693 faults | `adbb7dc` | 1,869,889 | 30,635,349 | 45 | none |

The checks of each promise at `adbb7dc`. `observe` cannot check promises 4 and 13, so those were checked only with every process on one machine.

| Promise | `observe` | `run` |
|---|---|---|
| 1 | 4,983 | 18,079 |
| 2 | 13,352,542 | 31,300,622 |
| 3 | 5 | 111 |
| 4 | 0 | 52 |
| 5 | 77 | 411 |
| 6 | 99 | 450 |
| 7 | 17,422,441 | 36,094,388 |
| 8 | 25 | 1,156 |
| 9 | 6 | 4,436 |
| 10 | 10,352,268 | 26,713,626 |
| 11 | 683,064 | 2,676,952 |
| 12 | 27,809,228 | 61,252,496 |
| 13 | 0 | 24 |
| 14 | 206 | 1,266 |

## A starved run

The whole suite ran on two cores at a raised priority, beside a run with the race detector. One of those cores took the disk's only interrupt, which is the likely reason that
flushes stalled for seconds in both runs. Four client tests, two fault tests and two tests of the runbooks and scripts failed. Seven of them were timeouts, and the eighth was the checker's fault:

- It reported a release against promise 14. The node had applied a shorter window that was committed, while its status still showed the stored, earlier epoch. The checker now uses the adopted one.
- A standby that needed a resync failed its link test for 108 s. The test leaves a quarter of its 2 s for the last acknowledgement, which a starved machine can exceed.
- `TestSlowUploadsAndDownloadsOutlastEveryTimeout` failed once more in the next minutes, with steal time, and its message was not kept. Over 30 later runs passed. The cause is unknown.

# The fifth check

It covered the journal, the committer and the new retention, and was made by someone who wrote none of them. **On real processes, no run lost, repeated or invented a record.
The simulator still fails about 4 seeds in 10,000, nearly all on history.** PostgreSQL was not exercised, and an archive only in the simulator.

## Separate machines

Five nodes (three in the main site), three witnesses and `faults observe` each had a virtual machine. The load was 3,000 records/s of 1 KiB from 200 connections and 20 goroutines on shared clients,
so that commits go through the journal. Segments had 16 MiB and the window 512 MiB, or 64 in run 3, so log was released throughout.

| Run | Commit | Faults | Saved | Records read | Failovers |
|---|---|---|---|---|---|
| 1, 200 s | `8a6dd8d` | 28 power losses: 19 of one node, primaries and synchronous standbys among them, 6 of the main site, 3 of all eight machines within about a second. 3 partitions. | 534,120 | 9,174,381 | 16 |
| 2, 230 s | `8a6dd8d` | 3 frozen file systems, a capped disk, and a standby twice removed, restarted, emptied and added during 2 power losses. 3 partitions, one of them one-way. | 687,270 | 11,144,314 | 6 |
| 3, 175 s | `a41f886` | 29 power losses of the whole commit set at once | 448,633 | 5,897,343 | 29 |

No promise was violated, and after each run `verify` found five identical replicas.

**The journal had the only copy.** After each power loss of run 3, `inspect` ran on a copy of each directory, with and without its journal. In all 87 copies, 262 to 1,185 records were only in the journal.
As a control, the three journals were then zeroed after a power loss. The witnesses appointed nobody, because the best log ended 689 records before the saved offset, and `observe` failed.

These power losses drop unsynced buffered writes, but keep completed direct writes and tear no block. So they test replay, and **not that a journal write is flushed.** That rests on reading
`RWF_DSYNC` in the write queue, and torn pages on the crash tests and the simulator.

| Disk fault | What happened |
|---|---|
| `fsfreeze` on the primary, twice | Another primary took writes within 2.4 s. `status` answered in 42 to 70 ms throughout, with the frozen node's own row. |
| `fsfreeze` on a synchronous standby | It had been replaced by the first `status`, and the rate stayed at 4 MiB/s. |
| 10 IOPS and 1 MiB/s on the primary | `status` named its disk, and a failover followed after about 2 s. |

`faults run` at `8a6dd8d` lasted five minutes on each of eight machines of 8 cores, with seeds 11039 to 11046: 5,747,562 records saved, 1,578 faults and 87 failovers.

| Promise | Checks by `observe` | By `run` |
|---|---|---|
| 1 | 15,483 | 46,412 |
| 2 | 39,315,167 | 101,258,032 |
| 3 | 52 | 219 |
| 4 | 0 | 112, **violated in five runs** |
| 5 | 85 | 1,190 |
| 6 | 150 | 1,399 |
| 7 | 31,992,388 | 110,720,635 |
| 8 | 136 | 2,252 |
| 9 | 15 | 11,014 |
| 10 | 28,018,739 | 79,996,801 |
| 11 | 2,264,461 | 7,860,602 |
| 12 | 52,390,569 | 191,423,081 |
| 13 | 0 | 54 |
| 14 | 502 | 3,350 |

**Promise 4.** All five were spans of 1.7 to 3.8 s of slow appends in the first seconds of load on a new machine, and began before the removal was requested. The suspect was the host's
first mapping of the guest's memory, so the `async-change` episode ran alone:

| Machine | Runs that violated it, `9caaa5da337e` | `8a6dd8d` |
|---|---|---|
| New | 2 of 4 | 2 of 4 |
| New, after `dd` had touched 16 GiB of memory | 0 of 4 | 0 of 4 |
| The eight used ones, alternately | 0 of 16 | 0 of 16 |

That points to the machines, and away from the new commit path. The waits themselves were not traced.

## The upgrade

A cluster of `9caaa5da337e` on three machines was restarted with `8a6dd8d` as the changelog says, in the middle of an `append` of 100 million records by the old client. The client carried on.
Every acknowledged offset was right, and those records and the 360,000 before them read back with the expected SHA-256.

Then the upgraded cluster and one of `9caaa5da337e` were timed alternately on the same 8-core machines, each with its own `bench`, for 8 s. A 4 KiB flush took 0.32 to 0.45 ms on average.

| p50/p99 in ms | `9caaa5da337e` | `8a6dd8d` |
|---|---|---|
| One client | 5.3/8.4, 6.5/10.0, 5.7/8.4 | 6.4/10.6, 6.2/9.2, 5.6/8.6 |
| 5,000 records/s from 300 connections | 6.1/12.5, 7.8/15.1, 5.7/13.3 | 6.3/13.3, 5.4/11.6, 5.1/11.4 |

The ranges overlap. Two round trips of 2 to 3 ms through the machines' tunnels hide whatever the commit path gains.

## Faults found

| Found by | Fault | Fix |
|---|---|---|
| A rolling upgrade | Ship and Ack had new layouts, but both builds said protocol 2, for which the runbook allows a rolling upgrade. Writes stopped until the last node was upgraded, and neither `status` nor the warnings named the cause. Nothing was lost, but an old standby would read other fields as the saved position. | `5842531`: servers speak version 3, and log the mismatch. Clients stay at 2. Repeated on the three machines. |
| Reading the poller | A delayed wake added to a `WaitGroup` during the close's `Wait`, which panics, in a client's process too. | `22f7a1e`, with a test that panicked in three of three runs |

Reading the committer, the write queue, the journal, the pacer, the flush decisions and `affinity` found nothing else. The committer makes two or three `statx` calls for each commit, on paths of open files. They did not block on a frozen
file system, but could on a network one.

## The tests that changed

| Test | Verdict |
|---|---|
| `MeasureDiskBytes` | It excused 32 MiB for each file named `journal*`, which would hide a leaked `journal.tmp`. It now excuses one journal. |
| `checkStoredEpoch` | It demands less on purpose: only the epochs that change a role. It now reads the disk instead of trusting the node. With each of the four conditions removed from the node in turn, it failed. |
| The poller's growth | The same three assertions, now with the real assignment of sockets. |
| `TestSavedPointAndReleaseStayWithinTheSegments` | With one new segment instead of two, it caught three of five mutants that use the durable end for the stored one. `TestSegmentWhoseEndIsOnlyInTheJournalIsNotOffered` catches the other two. |

## The seeds

| Commit | Seeds | Failed | By check |
|---|---|---|---|
| `8a6dd8d` | 6,000,001 to 6,100,100 | 55 | progress 21, copies 19, answers 14, non-members 1 |
| `8a6dd8d`, with an archive | 7,000,001 to 7,006,500 | 14 | archive 7, progress 7 |
| `41be242` | 8,000,001 to 8,100,800 | 44 | progress 25, answers 10, copies 9 |
| `41be242`, with an archive | 9,000,001 to 9,006,000 | 10 | archive 7, progress 2, answers 1 |

No seed failed a check of durability or recovery. This check fixed none of them, and did not separate faults of the product from faults of the checks. At `41be242`:

| Failure | Seeds | Example |
|---|---|---|
| A window has lost log, and no loss is recorded | 22 | 8007499 |
| A read omits covered log or calls it released, or a node calls itself complete without it | 11 | 8007976 |
| The last copy of covered log is given up, or too few copies are left (promise 14) | 7 | 8023892 |
| An archived object does not continue the log before it. No seed showed this at `8a6dd8d`. | 6 | 9000695 |
| A loss is recorded without a cause | 2 | 8029412 |
| Writes do not resume | 2 | 8022944 |
| Log is released before it is archived | 1 | 9003231 |
| A segment is not released, not archived, or has no file | 3 | 9001556 |

# The sixth check

It covered the fetcher, the archiver, the account of history, write-behind and the new scheduler, and was made by someone who wrote none of them.

## Checks that had changed after they failed

Where an exemption could simply be removed, it was, and 6,000 seeds and 3,000 with an archive ran without it. None needed one, so the verdicts rest on reading.

| Check | Was the old one wrong? | Verdict |
|---|---|---|
| `checkArchiveHold` | Yes: nobody can archive a segment whose only copy is damaged. | It excused any log that a fault had ever destroyed, on a node with any flipped bit. The bit must now be in that segment. |
| Log that a start revives | Yes: nobody knows of it before its node reports. | Every later fault made it unknown again. It now stays known. |
| The archive's end after `archive release` | Yes, if the release gave up the last record. | The archive then never had to resume. A further record is appended, and the old check applies. |
| A canceled transfer | No. The simulator skipped it, but the node still dialed the removed member. | The node skips it too. |
| `inheritClaim` | Yes. The guard cannot see log that is copied after its survey, and another holder has that. | Kept. |
| A required state that became a scenario | Yes: 300 seeds miss a state of 1% in one run of 20. | Kept. The scenario asserts more. |
| `MeasureDiskBytes`, `checkStoredEpoch` | See the fifth check. | Kept. |
| `TestRepairBesideAHungFlush...` | Yes: the journal took the hung write, so no repair waited. | Kept. Another test hangs the journal. |
| Flips that were repaired or are in an index, and history on slow links | Yes. Each misjudged the disk, or never reached its state. | Kept. |
| `TestWarmCandidateDoesNotFloodAFullInterface` | Yes: commits alone queue for up to 24 of its 25 ms. | Kept. It allows lower classes 20 ms, and they added at most 12.6 in 400 samples. |
| A blocked witness gets the removed nodes that it names started | The status asks for that. | Kept. If such a node is gone, the operator needs `--trust-disks`. |

## A careless operator

Scripts on real processes removed two holders at once, killed and emptied the only one, gave commands during a stall, vandalized an archive, ran three removed witnesses
on old and empty disks, and kept a writer and a reader connected while every process was replaced. `TestSeededOperator` ran 48 further seeds.

| Fault | Fix |
|---|---|
| An object was truncated, or replaced by a directory. The nodes still had its log, but released it, and it was lost. | `9728568` |
| `read --since` said `released` while the only holder of a long window was down. | `0d27a27` |
| A member that died before its first report was removed with the only claim on its window. | `22bffe8` |
| A segment that was lost everywhere kept `verify` failing for good (seed 5022), and `check` named losses that had been restored. | `9c1462e` |
| Seeds with an archive did not replay. | `9728568` |
| A read that timed out named a dead node's dial error instead of the refusal, and a critical `check` printed a usage hint. | `bff3302`, `5da6b55` |

[Exceptions to the promises](exceptions-to-promises.md) has the reading of the guarantees.

## Promise 4 on a new machine

`faults run --episodes async-change` ran twice on each of four new machines of 8 cores, beside a probe that timed the first write to a fresh page.

| | First run | Second run |
|---|---|---|
| A page fault during the first seconds of load | 15 to 64 µs | 2 to 9 µs |
| Time to touch the first GiB | 1.5 to 3 s | 0.5 to 1 s |
| Runs with slow appends from the first append on | 3 of 4 | 0 of 4 |

All 14 processes and the load start at once, with records of up to 16 MiB, and touch over a GiB. The host maps each page of a new guest on its first use, which takes about
8 s of processor time here, and the 8 cores were 5 to 25% idle. Each slow span began with the first append, 1.5 to 2.6 s before the removal was requested. The harness blames the change
for any span that overlaps it, and was left so. One second run also had a span of 0.9 s, 7 s into its load, on a machine whose page faults were again 20 to 40 µs.

## The duration of CI

It took 27 minutes on 32 cores.

| Cause | Change |
|---|---|
| PostgreSQL's `restore_command` did not get `GORACE`, so each call slept for a second at its exit. | It gets it, and so do the scripts. |
| The scenarios (323 s), the linters and the package build (99 s) ran alone. | They run at `SCHED_IDLE` beside the tests. |
| Two packages of tests on real processes ran at once, and mostly waited. | Three, from 24 cores on. |
| `NewRangeSet` sorted a copy of every input, which was a sixth of the simulator's time. | It sorts only what is out of order. |

Idle priority is not free. With the race detector, `test/fault` took 199 s alone and 243 s beside the scenarios on another machine, and a freeze of 1.5 s once outlasted the timeout of 2 s. So those tests wait for the idle ones.

After these changes it took 837 s at `bbcc702`, on 26 cores that other work shared.

## Failures that had been seen once

| Failure | Cause | Evidence |
|---|---|---|
| `TestOverloadIsRefusedAndLosesNothing` hung, with a standby that was `streaming` at 8 MiB. | Not the credit, as first guessed: 8 MiB was the history window. Checkpoints went to the stripes without their marker, so the standby read too few frames there, or halted at one out of order. | `279aafb` failed 3 of 3 runs, with one hang and two halts. With only `48f7e76` added, it passed 60 of 60. |
| `BenchmarkOverload` with 1 MiB records | Probably the same. It was not run on the old commit. | Its five such cases pass at `1c0583a`. 1,760 connections get half the rate of 176. |
| The test of stripes counted 6 connections, in 15 of 50 runs on two cores. | The remote standby could enter the commit set, and the other link then rightly opened no stripes. A round of 3.8 MiB may also fit into the kernel's send buffer. | A slower proxy left 8 failures in 40. With fixed roles and three rounds at once, 51 of 51 pass. The two were not tried apart. |
| `TestAbsentStandbyPinsNothing...` stopped saving at seed 17. | One batch of 49 KiB in the window, and a doublewrite file of 64 KiB, filled the disk of 128 KiB. The refusal was right. | With 32 KiB of writers' buffers and the same assertions, 200 seeds pass. The old test passed 150 on a later commit, so the argument is the bound. |

## Further checks that changed

| Check | Verdict |
|---|---|
| `TestJournalsLogReachesTheSegments` allows 160 ms for 8 MiB. | As strict: without the limit on bytes, it fails 3 of 3 seeds. |
| An ordinary epoch sets `max_hold_bytes`, not a window. | Kept. With a window, only the count of epochs fails, because of the baseline. No write pauses in 10 seeds. |
| The model of the log lets a restart find what was written behind. | Kept. All durable log is still required. |
| Two frozen standbys are replaced in 75 ms, not 55. | Weaker, on purpose: a remote standby enters later. The target is 100 ms. |
| The oracle waits for a `restore_command`, and the hold-limit episode for the standbys. | Kept. Each establishes a precondition. |
| The bit flips of `RepairData` went with that message. | `Sink.writeBatches` verifies each batch. The simulator forges only backfill, not repairs or catch-up. |
| The simulator's operator runs `archive release` after an allowed loss. | Kept. The runbook says so, and it needs a last copy to have gone. |
| The full copy-on-write volume excuses a second log's truncation. | Kept. It is the first log's exemption. |

## Separate machines, with an archive

Five nodes, three witnesses and `faults observe` each had a virtual machine, and a tenth machine kept adding a standby and retiring the last. The load was 3,000 records/s and 20 shared writers, about 11 MiB/s, for 200 s.
The window was 256 MiB, and 1 GiB for every third new standby. The archive was on SeaweedFS, which was frozen three times for 12 s.

| | `1c0583a` | `864025f` |
|---|---|---|
| Power losses, counted by machine | 6 | 16, of which 8 were all the fixed machines together |
| A site or node whose packets were all dropped | 1 | 2 |
| Kills and pauses | 0 | 16 |
| From `fsfreeze` on the primary to another writable one | 2.4 s; another overlapped a switchover | 2.4 s |
| Standbys added | 15 | 3 |
| Appends saved, and records read | 535,092 and 13.7 million | 465,108 and 10.8 million |
| Failovers | 3 | 5 |
| Violations | none | one of promise 9, see below |

No record was lost, repeated or changed. `verify` passed, and two nodes served the whole log, mostly from the archive, with the SHA-256 that a reader had got by following it through the faults.
`observe` does not check promises 4 and 13. No partition between two working sides was made, and the power losses keep direct writes.

**The violation** was "the cluster has no node named new-2". The script retired that node 12 s after the load had ended, while `observe` was reading every member's log. The run was not repeated.

**Not fixed: a new standby can take long to become current.** Most took 0.3 to 2.7 s, but two that overlapped the failover from a frozen disk took 11 and 16 s. One took 149 s, until the load had ended.
Its primary then shared its disk and two cores, and the primary logged every few seconds that standbys did not keep up with their relay. It is not known whether the machine or the scheduler was the limit.

## The upgrades

Clusters of `9caaa5da337e`, with an archive, and of `c337096ee795` were upgraded to `1c0583a` and to `103b08e` as the changelog says. Each had 400,000 records, a switchover, a standby that was down and held log,
a node with a longer window, and processes that were killed. After 200,000 more records, the return of that standby, the replacement of the long window's node and another kill of everything, all records read back
identical. The client of `9caaa5da337e` still wrote, the older one was refused by version, and both old builds refused the new directories.

The plan for removing the long window's node said that it had the last copy of every offset, although others had the newer ones. The refusal itself was right.

# The seventh check

It covered release 0.4.0: many logs, `sync_sites = 2`, writer fences and named consumers. A model that wrote none of them made it, on unchanged programs as separate processes.
**It found no lost record and no wrong answer.** The release candidate was `f65891af`.

## Method

The harness is not in this repository, and shares no code with `internal/lab`. It uses the Go client, HTTP and the commands, and compares what they sent and got back with each log's final content.

Six nodes and five witnesses ran in three sites, 2 ms apart, with `sync_sites = 2` and segments of 128 KiB. All shared four cores with the load and, for most runs, with other work. Their data was on disk.

| Logs | Window | Clients |
|---|---|---|
| 8 | 256 KiB, and a directory archive | Single, pipelined and conditional appends, HTTP producers, bounds, and reads by offset, cursor and time. The rates of these 16 logs had a Zipf exponent of 1.2. |
| 8 | All log | The same |
| 3 | All log | Three writers that fence each other, and one without a token |
| 3 | Trimmed to their end every 3 s | Two named consumers, whose holds alone keep the records |
| 3 | All log | Handles, cursors and IDs that outlive the log, which is deleted and created again |

From the third run on, seven logs of the first three kinds had consumers too.

An episode killed, froze, cut off or wiped a node or a whole site. Others restored a site from old images, killed every process, overlapped faults in all three sites, or replaced a node
during a fault and restarted the removed one. Disks were destroyed only while every replica was complete.

The 72 rules cover promises 2, 7, 10 to 12, 16 to 18, and deleted logs. They cover these only in part:

| Promise | What was checked |
|---|---|
| 1 and 8 | No append is acknowledged while a member of the commit set is stopped. |
| 3 | Each failover has three of five votes. |
| 6 | A removed node serves no later record. |
| 9 and 14 | Every replica becomes complete again, no covered record is `released`, and no loss is recorded. |
| 15 | A log has only its own records. |

The checker caught all 26 errors that were planted in a copy of a record, such as a lost tail, another log's record, an old token after a fence, a lost commit and an append after a deletion.

## Results

| | `3b835c31` | `315101f4` | `f65891af` |
|---|---|---|---|
| Runs, and seconds of load | 1, 150 | 4, 880 | 3, 550 |
| Logs | 22 | 25 | 25 |
| Appends saved | 28,028 | 542,255 | 183,075 |
| Appends refused | 6,671 | 130,219 | 47,884 |
| Appends with an unknown outcome | 4,838 | 121,956 | 44,105 |
| Records read | 221,681 | 7,464,247 | 2,582,987 |
| Episodes | 12 | 64 | 31 |
| Failovers, counted by log | 56 | 375 | 151 |
| Writer fences | 193 | 1,047 | 651 |
| Commits of consumers | not built yet | 18,217 | 12,324 |
| Logs deleted and created again | 25 | 173 | 92 |
| Violations | none | none | none |

Many appends had a deadline of a few milliseconds, a stale condition or an old token on purpose. At `315101f4`, one run had `sync_standbys = 1` and one `automatic_switchover`. A run's last episode can outlast its load.

Two runs had a fault in the harness. The first expected cursors in HTTP reads, which that commit lacked, so those reads of recreated logs were not checked. In the second, every HTTP commit was refused as `malformed`:
the client followed a page that did not say that `id` is nested in `consumer`. The page now does.

**Segments without records** were the newest change, and retention reasons by offset. So two scripts at `f65891af` filled dozens of segments with the entries of consumers alone. They then trimmed, wiped each site in turn,
unmounted the archive, kept a standby absent, replaced a node and restored from the archive. All 264 comparisons held.

**Waits.** These are the longest waits of one probe on each of 16 logs, in outages of over 4 s. Outside the episodes the probes waited up to 0.3 s, so the runs do not test the bound of 200 ms.

| Fault | Outages | Longest wait | Target |
|---|---|---|---|
| A node is killed or wiped | 10 | 0.35 s | 0.5 s |
| A node freezes | 2 | 2.0 s | 2.5 s |
| A site is killed or wiped | 12 | 1.2 s | 3 s |
| A site freezes | 3 | 2.5 s | 3 s |

The slowest recovery took 53 s, in which a wiped node copied over 150 MiB in segments of 128 KiB under load.

## The upgrades

Clusters of `c337096ee795`, `9caaa5da337e`, `12a52cf4b6b3` and `14876c23` were restarted with `f65891af`, as the changelog says. All but the first had an archive.
Each had 35,500 records, a switchover, a failover and a standby that was down, and every process was killed before the upgrade.

Every record read back identical from all five nodes. So it did after 5,500 more records, a second log, `sync_sites = 2`, a consumer, a fence and another kill of everything.
Stored cursors still worked, and `verify` passed. The three later releases' commands read the upgraded log; that of `c337096ee795` is refused by its protocol version.

## The demo

At `315101f4`, on four cores of a busy machine, the demo scaled itself to 10,000 records/s. The disk flushed 64 KiB in 0.28 ms.

| Run from | Verdict | Longest pause of a standby change | Failover |
|---|---|---|---|
| A fresh clone, with `go run` | PASS | 37 ms | 145 ms |
| The unpacked amd64 `.deb`, outside the clone | PASS | 33 ms | 206 ms |
| `go install`, outside the clone | PASS | 51 ms | 219 ms |

## What was not checked

- Power cuts, and so flushes. A killed process keeps its unflushed writes.
- Promises 5 and 13, grants and quotas, and time bounds at the full load or with thousands of logs.
- PostgreSQL, S3, overrides, full disks, flipped bits, clock steps and changes of witnesses.
- Rolling upgrades, since no earlier release supports them.
- The package's installation under systemd, and the arm64 binaries, which were only built.
