# One queue for CI

## The problem

`.ci/run` took 32 minutes on 32 cores, in six serial phases. About 410 tests of packages with clusters ran twice, at most eight at a time,
and each package ended with a tail in which one test ran alone. It must also never fail on a correct commit: a starved cluster times out, and
a virtual machine's host [steals more time from a busy guest](bugs/bug-race-detector-starves-test-clusters.md).

## The design

`test/runner` builds each test binary once for each of the two builds, and runs three stages. [testing.md](../docs/internals/testing.md#ci) describes them.

| Decision | Other option | Why not |
|---|---|---|
| A job sees a group of eight cores, and reserves a part of it | Two cores for each job alone | A node busy-polls only from three cores on, and the tests of reserved cores need four, so both would go untested. Many tests of the client wait for a timeout, and use 0.1 s of CPU time in 5 s. |
| The reservation is the measured mean times `headroom` | A fixed number of jobs | The means range from 0.01 to 3.8 cores. |
| Each job is a session, and so an autogroup of the kernel's scheduler | Control groups | They need root, which `.ci/quick` must not. The gain of the sessions was not measured. |
| The simulator ends before a cluster starts | The simulator at idle priority beside them | That would fill the headroom, but it is what failed before: the host does not know a guest's priorities. |
| A package without clusters is one process | A process for each test | Under the race detector each exit sleeps for a second. And a test's goroutines would no longer meet those of the next. |
| Ports stay with `portset` | A range for each job | A reservation is a bound socket, so it already holds between processes. Only `test/upgrade` has fixed addresses. Its lock was under `TMPDIR`, and moved to `/tmp`. |
| Each listed test must report a result | The exit status | A test that calls `syscall.Exit(0)`, or a `TestMain` that returns early, exits with 0. |

## Numbers

One run from a cold build cache, on 32 cores of which other work used about half. The disk's free space fell by at most 16 GB, other work included.

| Part | CPU seconds |
|---|---|
| Test builds 870, linters 690, packages 600 | 2,170 |
| The simulator with its default flags, with and without the race detector | 580 |
| Each scenario under 30 seeds, from a second run of a subset | 8,000 |
| The queue, 884 jobs. The race detector's are two thirds | 13,800 |
| Total | 24,550 |

System calls and page faults take 30%. The profile of two PostgreSQL tests is flat: the pollers have 10%, the Go runtime's `sysmon` 8%,
page faults 7%, and PostgreSQL 15%. So is the simulator's, whose largest part is the status that scenarios poll, with 16%.

[The simulator has since become cheaper](simulator-cpu-time.md); these figures precede that.

So the lower bound on 32 cores is 770 s, with every core always busy, and the goal of 12 minutes needs less work, not a better schedule. Contention inflates these figures by an unknown part.
With a `headroom` of 1.5 the estimate for an idle machine is 17 minutes: 340 s for the first stage, 620 s for the queue and 60 s for the exclusive jobs. No run on an idle machine has measured it yet.
Each 0.1 of headroom costs 40 s. The noisy run took 23 minutes with a headroom of 2, although its 30 seeds were stopped after 1,190 CPU seconds.

`.ci/quick` took 208 to 241 s on four cores with a `headroom` of 1.1 to 2, and 610 to 700 CPU seconds, of which the linter took 120 to 200 after a change to a low package. With a `headroom` of 0.6 it took about 210 s after such a change, on a busy machine, so it misses its goal of 3 minutes.

## Failures and wrong guesses

- "The clusters use 5 of 32 cores, so six times as many fit." That mean included the tails. A test with a cluster uses 1 to 1.5 cores, and a loaded one under the race detector up to 3.8.
- All scenarios under 30 seeds in one process grew to 31 GB, because its memory limit follows the core count. And 58 tests with subtests are not parallel themselves, so each waited
  for its last seed. Now each test is a job, and two share a group.
- `TestPostgresTrimAcceptsOnlyCompleteBackups` failed under a long `TMPDIR`: the tar format limits a tablespace's path to 99 bytes.
- Under the race detector, `TestSiteOutlivesAKilledAndAPausedRelay` and `TestRollingRestartOfEveryProcessLosesNothing` timed out in that run. They had the default
  reservation on cores that other work saturated, and saved under 50 of 300 records a second. They wait for a small lag or a status without warnings, so they are exclusive now, and passed in the second run.
  The other 880 jobs passed, at a load average of up to 230.
- In the second run, `TestRemovalOfDeadStandbyFreesLogAlthoughThePrimaryDies` failed under the race detector, while a flush took 206 ms. After 90 s the primary still occupied 15 MiB,
  most likely with log for [a standby that could not store it fast enough](bugs/bug-standby-stores-small-segments-slowly.md). The queue reserves cores, but all jobs share one disk.
- Sleeps gain little. Almost all in the tests on real processes are windows in which something must not happen, and shortening one would weaken its test. A job that waits reserves a quarter of a core.
  The 10 s tests of `httpapi` and `transport` check the deadlines of real sockets. `TestStartedReadEndsIfTheArchiveHangs` hangs under `testing/synctest`, because a goroutine
  of the archive's reader waits in a `sync.Once`, which stops the fake clock.
- A third run, of 23 minutes at a load average of up to 240, failed 5 of 1,206 jobs. Two were faults of tests: a scenario's precondition under one seed, and a race with a backup's marker. Three loaded clusters timed out under the race detector.
  Two of those need a standby to gain on the write rate ([one is traced](bugs/bug-standby-stores-small-segments-slowly.md)), and are exclusive now. That avoids the shortage; it does not make the product faster under it.

## On an idle machine

From a cold build cache, with the Debian packages installed, `00ecd7aa` passed in 763 s and 18,900 CPU seconds: 269 s for the first stage, 469 for the queue and 18 for the exclusive jobs. So contention had inflated the CPU time by about a fifth.
That run scheduled from the noisy durations, which understate each job's cores, so its `headroom` of 1.5 was about 1.2 by the durations that it measured. Twelve minutes would need about 1.05, with the cores saturated,
which is the condition under which the loaded clusters failed above. A refused correct commit costs more than two minutes, so the plan has the measured durations and 1.4.
The goal needs about 2,000 CPU seconds less. The 30 scenario seeds are the largest part, and the package, the linters and the witness's tests under the race detector take about 500 each.

## After many logs

The tests of many logs and of backups have no measured durations yet, and with a `headroom` of 1.4 the load average reached 188. A run took 17 minutes, and two in a row each failed one race test of the fence.
Both times the fence refused as unverified, because the log had not saved the receiver's backlog within the check's timeout. One test lacked a wait. The other writes 60 MB during its fences, so it needs throughput, and now runs alone.
A `headroom` of 1.9 was a stopgap until the durations were measured again.

## After sites, upgrades and overload

With a `headroom` of 1.5, `f26ba09f` took 1,404 s and 34,500 CPU seconds on an almost idle machine: 518 s for the first stage, 835 for the queue and 51 for the exclusive jobs. That misses the limit of 20 minutes.
The bound on 32 cores is 18 minutes, so only less work helps. The largest jobs are the witness's tests under the race detector (1,060 CPU s), the simulator's sweeps (700), `TestSeededOperator` (820 in both builds) and the overload scenarios (770).

A run beside eight other builds failed 16 jobs. Nine were simulator jobs that nobody had run with 30 seeds, or that a merge had broken; one was [a product bug](bugs/bug-report-overtakes-a-nodes-record.md).
Two race tests whose standbys must gain on the write rate timed out, and now run alone. I did not separate the load from a bug of that commit, which held standbys back when the primary was short of processor time.
`TestLaggingWitnessesCauseNoFailover` timed out once too, untraced.

## Rare failures, and two cores

The official run failed twice after a local run had passed. So the tests of real clusters ran in a loop for about an hour, on 14 to 16 cores of a busy machine with a `headroom` of 1.1, and each failure was traced.

| Failure | Cause |
|---|---|
| `TestPostgresAttachedReceiverMovesWithTheLogsPrimary` | The product: a session that began inside a long WAL record took it for a change of the catalog |
| `TestAbsentStandbyReturnsWithoutAResync` | The product: a deferred expiry kept the archive's listing late |
| A node that never listened, in any test | [A race in Go's runtime](bugs/bug-node-stalls-at-its-start.md) |
| `TestOnlyMembersChangeState` | The product: [`Serve` returned before its port was free](bugs/bug-serve-returns-before-its-port-is-free.md) |
| `TestEmptyNodeRefusesAWitnessThatItsSeedReportsAsRemoved`, in a full run | The test, by inference: it looked for `403` in an error, which a port number can contain, and then stopped the node before that handled signals |
| `TestPostgresTimelines`, in a full run | The known refusal of a recovery to the very end of an idle backup. The test raced with the receiver's empty transaction. It now commits after its backup, with the same assertions, and a marked test shows the refusal every time. |
| Three jobs at once | A SIGKILL from outside CI, whose sender was not found |

`go test ./...` was run once on two cores, at `e40f6a4e`, while the rest of the machine was saturated. It took 61 minutes, and `test/postgres` 34 of them, so the README's timeout of 30 minutes is now 90.
`TestMixedLoadWithHoldLimitAndLongWindow` failed: its 4,000 writers shared those cores with other clusters, standbys stalled for a second at a time, and its first episode passed its limit of 2 minutes. The test is unchanged.

## Rare failures after 0.4.0

| Failure | Cause | Change |
|---|---|---|
| The overload scenarios, under some seeds | The product: [a spike of the window](bugs/bug-admission-window-spikes.md), and [a retry's wait](bugs/bug-saved-retry-waits-under-overload.md) | Fixed |
| 88% of the capacity, after a drop | The test. The disk was never idle, but one commit had 12% of the interval's bytes | The interval starts and ends with a commit |
| 89% of the capacity, with slow standbys | The product: the first window of 512 KiB took longer than `sync_timeout` at 1 MB/s, so both standbys were replaced, and the writers then paused for their return | The first window is 384 KiB. I had first marked such runs as a known issue, which loosened the test; that is undone |
| `TestLossOfACutOffMemberIsRecorded…`, 1 seed in about 30 | The test lengthened the window before a remote standby had released its copy | It waits for that release |
| `TestLogThatFillsTheDisksStopsNoOther`, seed 15 | The product: [the rest of a stopped log](bugs/bug-full-standby-gets-the-rest-of-a-log.md) | Fixed |
| `TestLaggingWitnessesCauseNoFailover` | Not traced. It passed 23 runs on a busy machine, in 11 to 21 s. Three at once on one busy core all passed their limit of 90 s | None |
| Three race tests whose standby must gain on the write rate | [Small segments on a slow disk](bugs/bug-standby-stores-small-segments-slowly.md), as before | None. That bug has a marked test now |
| The mixed loads on 2 cores | Their load does not slow down with the cluster, and one such test used 1.7 cores of 2. The profile is flat. Two at once passed on idle cores; of six at once, four timed out | They no longer run in parallel |

The plan no longer runs the witnesses' single-goroutine simulations under the race detector, which took about 1,000 CPU seconds. Leaving out seed 1 of each scenario in the default suite was tried and undone: CI must run the README's command as it is.
A profile of all scenarios is flat: the largest part is the polled status, with 10%.
