# Checking history against the simulator's own ledger

## The problem

Operators found about twenty ways to lose history or strand a standby in 9caaa5da337e, which had passed long sweeps of the simulator. Its checks looked at one
event at a time, mostly a removal, and had been narrowed to what the product did: a silent member was exempt after a change of the window, a holder that was
added in the term did not count, and healing ended a slow store. Nothing checked a release against another member's window, or an answer against the disks.
Seed 7344787 failed by the check's own fault: it counted a damaged segment as a copy.

## Options

| Option | Why not |
|---|---|
| Compare the product's plan with a second implementation | `retention`'s unit test does that. Most faults below were in its inputs and in the use of its result. |
| Count the copies of each batch after every step | A walk of the whole log, 30,000 times a run. |
| **Judge each loss of a copy when it happens** | Chosen. A disk or the store drops a range; subtract all other copies; what remains must be outside every window, or have a cause. |

Three details made it work.

- **A node is judged by the windows of every epoch since its own.** One that is cut off cannot know of a longer window. One that knows has no excuse.
- **A removed member's window goes on counting** over the log that it had. That finds a removal whose records vanish seconds later, without restating the guard.
- **A cause excuses only its own range.** The old checks stopped for the rest of a run at the first lost disk.

The ledger adds no measurable cost, because it computes nothing while a log only grows.

## On 9caaa5da337e

The checks were ported to that commit, which records no losses. 198 of 1,000 seeds fail:

| Seeds | Failure |
|---|---|
| 165 | `released` for a record that a member has and a window covers |
| 26 | a release or a removal takes the last copy of a window |
| 4 | a read from the start skips covered records |
| 2 | a loss is not shown |
| 1 | `complete` without covered log |

With an archive, 93 of 300 fail, 15 of them by an expiry inside a window. Of the first 15 scenarios in `history_test.go`, only the removal of a dead member passes.

## On the first version of `retention`

It passed the 300 seeds of the old checks. With the ledger, 59 of 1,500 failed.

| Fault | Fix |
|---|---|
| A window was lengthened. The member's last report listed log that it had released since, so the others released the last copy. | `Member.WindowsEpoch`. An older report, of the archive too, counts for nothing in those windows. |
| `released`, or a late first offset, for up to 100 ms after a join, a release or a new window. The node took for claimed only what its last directory listed as missing. | The reverse: all that a window may cover is claimed, until the primary says that it is absent. An old statement of absence stays true. |
| Under `max_hold_bytes`, a member with a long window was dropped 120 ms after each join, for ever. It was charged with log that the primary kept for its own window. | It is charged with what a member keeps outside its windows, and only as far as log was written meanwhile. |
| A resync changed the member's ID, and so lost its account. | Accounts are found by name. |
| A new commit set member that restarted within a second had no ledger. | The ledger is stored with each epoch, in the same write. |
| After a restart of every node, log beyond the stored saved point was absent until the first commit. | Only log before the saved point can be absent or lost. |
| A member that lagged by less than 1 MiB counted as a full copy, so a retirement left two instead of three. | Copies are counted record by record. |
| A node released held log that it had just copied or repaired, by a limit that was computed without it. | Every limit includes every hold. |
| The union of a trimmed and an untrimmed window took the trimmed one's offset. A loss went unrecorded. | `Claim.Select` takes the lowest. |
| A hole without records in the archive pinned all later log on a node. | The archive misses only records. |
| A follower of an idle log got `released` when the markers after its last record were released. This one is older. | The cursor steps over them. |
| After a restart, a window in bytes was measured from the stored saved point. Released log became owed, and then a recorded loss. | Owed log is inherited by the end of the log. |
| A transfer that had just begun on a silent source kept the newest stripe for the doubled timeout. | All its transfers end together. |

A window's start is a point whose position and offset are separate lower bounds. That is easy to misuse: in a union, or as the end of a range, it hides records.

## Wrong guesses

- Old ledgers were first cut by `WindowsEpoch`. A resync raises that too, so the next primary forgot the loss that the resync was for. The ledger now names its windows.
- Counting only members that have the saved end as current stopped a retirement for good: the retiring member stayed in the commit set until its replacement
  was current, which only the swap brings about. The ranking assumes that the swap will.
- Several failures were the ledger's. It took the saved end before the step in which a lone primary saves and releases. It carried a loss into a window that was set later.
  It expected the cluster to know of log that an old disk image brought back.

[history-sweep](history-sweep.md) has what 100,000 seeds found afterwards.

## Broken on purpose

23 rules of retention were broken, one at a time, with `go test -overlay`. Each mutant ran 440 seeds, 100 with an archive, and the scenarios of history.
18 failed. Five survived:

| Mutant | Why | Now caught by |
|---|---|---|
| A silent holder's log counts as available | It changes only what `status` reports. | an assertion in `TestSilentMemberStaysWithTheOnlyCopyOfALongerWindow` |
| A hold is left to an archive that its member cannot read | Every node can read it once the faults end. | `TestNodesKeepTheHoldOfAStandbyThatCannotReadTheArchive` |
| A retiring member that dies leaves with the last reachable copy | The ledger counts the disks of stopped nodes. | `TestRetiringMemberThatDiesStaysWhileNoReachableMemberHasItsLog` |
| A report of an earlier epoch counts as a copy | It needs a window that is shortened and lengthened between two reports. | `topology.TestReportOfAnEarlierEpochIsNoCopy` |
| The uploader expires by the order of an earlier epoch | The order follows the epoch within 100 ms. | `TestOrderOfAnEarlierEpochExpiresNothing` |

Four mutants first seemed to be caught, by a seed that failed without them too. Run the unchanged code first.

## Scenarios under 30 seeds

11 of 110 scenarios failed under some of 30 seeds. Some never reached their state: two sized an interface from a sample of the load, which can be 20% above the mean, and
one let a remote standby replace the successor that it waits for. Two more did so under other seeds, because a backfill ended too early. Five remain, all of latency or needless swaps.

A list of failing seeds would be outdated by any commit, because that changes every schedule. So an entry names a test and a message, and CI searches up to 1,000 seeds until
one shows it. The rarest occur in about 1% of seeds.
