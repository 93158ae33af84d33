# A review of tests that their authors changed

A test that its author has changed needs another reader: is it as strict as before, and was the test wrong rather than the product?
A model that wrote none of these changes read them. It ran only single seeds of the simulator, and no test with real processes.

## Tests

| Commit | Verdict | Reason |
|---|---|---|
| fc8a80db | Accepted, weaker in time | Five reads expect the same status and text. `RunFailingRead` repeats only a read with no output and a bare timeout, so a client that always loses the cause still fails. One that rarely loses it, or takes several seconds to learn it, now passes. |
| fad8c834 | Accepted | The tool sent appends to a former primary, which rightly refused them. No check, limit or interval has changed. |
| 085c6865 | Stricter | The former case remains, beside a record of 1.5 MB. The receiver is killed after 256 KiB of the backlog, so still within it. |
| 85433dc9, 3dff45e7 | Accepted | They only add tests. |
| ab1304ee | Accepted | The same refusal is expected. `--timeout 20s` keeps the backlog of 64 s longer than the fence's new wait. |
| f92bc8ec | As strict | The product now refuses the set-up of two tests. They reach the same state with a certificate for one log, and expect the same refusals. The new refusal has its own assertion. |
| 4ca47425 | Stricter | The product was wrong. The oracle demands a hold for more positions, and computes them by itself. |
| 36312ea9 | Accepted | The test assumed that a standby had no lag. It expects the same 100 records. |
| 43fb3d27 | Stricter | The slow case is unchanged. The added fast case excuses only the loss of the small hold, which has an entry. |
| 523abf86 | Stricter, with one exception | No mark ends a scenario, the network's bounds are tighter, the recovery is checked, and slow flushes have no mark. But `TestOverloadedLogIsNamedAndStopsNoOther` failed at 4 s before, and then at 4.3 s. The mark of a sudden drop allows 11 s, and its entry says 10 s. |
| 29ac603a | Accepted for the overloaded log | The wait is the known bug, as below. The constant is shared, so the bound for another log's writer rose to 5 s too, which no run had needed. It is 4 s again. |

## The wait of 4.8 s

In seed 27 of `TestLightWriterIsServedAfterASuddenDropOfCapacity`, the light writer's simulated firewall resets a connection that is silent for about 0.6 s.
It does so six times between 16.5 and 21.7 s, and the writer gets answers only at 17.3, 19.5 and 22.4 s. No epoch or change of reachability is traced in that interval.

| Run of seed 27 | Light wait from 12 s after the drop |
|---|---|
| Unchanged | 4.8 s |
| Without resets from that time on, or without any | At most 2 s |
| The same script at 3e9e7763, before the flush meter | 3.2 s for the first append over 2 s |

So it is the cause that [the entry on overload](overload.md) traced, and that the known issue names: a retry waits for all that was accepted before it. It is not new, and not a slow recovery from the drop.
That cause has no bound of 5 s. It has given 6.8 s, so another seed can exceed the mark.

## Product changes

| Commit | Result |
|---|---|
| 085c6865 | A failed read or a missing start of a record still counts as a change. The removed timeout of 2 s can only cost time. |
| ab1304ee, 3dff45e7 | The new branches only wait. A host is reported as checked under the same condition as before, after its exceptions are stored. |
| ff03c5b8 | An audit that is due is started or reported as late. Only a successful forced audit clears that report. |
| d58ae4ee | The committed kind is never stronger than the plan. A witness of an earlier release omits `gives_up_epochs`, so a confirmed override that needs the loss is refused there. |
| 85433dc9 | It widens a gap, as below. |

**WAL after the fence's check is not scanned.** A default can be set by a `COMMIT` that does not wait, be used, and be reset, all between two of the receiver's checks and after the fence's own.
The fence then passes, and the log lacks those commits. This was already so while the fence waited for the replay, because the second check accepts `unverified`.
The wait for a lagging stream adds up to half of `--timeout`. The receiver checks each second meanwhile, and finds any default that lasts longer. This was found by reading, and then [reproduced and fixed](bugs/bug-fence-misses-default-during-its-wait.md).

## The round of bug fixes after 0.4.0

A model that wrote none of these changes read each hunk that removes a line from a test, from 02926ca0 on. It ran none of the changed tests for this.

| Test or check | Verdict | Reason |
|---|---|---|
| Fence tests that passed a running, unpinned primary | Stricter | They expect the refusal, and a pass after the shutdown. Those that now pass `--accept-async unverified` still expect their own refusal |
| `PostgresCommitCheckRereadsThePassword…`, `…FencedOrStoppingPrimary…` | Accepted | Three refusals are matched by their cause instead of the flag that they propose, which every unpinned server now needs |
| `PostgresFenceStopsAPinnedPrimaryThatIsCutOff…` | Accepted | Its restart of the whole log expected a pass, which was the bug. The restart has its own test, with the refusal |
| `sharedname_test.go`, `FenceAdmitsOnlyALaterPromotion`, `FenceRecordNeedsTheFenceRight` | As strict | The product refuses the former set-up. The same states are reached another way |
| `LostClusterThatArchivesOldRecords…` | Was weaker, restored | It had dropped the two rounds of expiry. Its author put them back |
| `DrillDoesNotHideItsOrigin`, `RestoreDrillLeavesTheLiveClusterAlone`, `RestorePicksTheBackupForItsTarget` | Accepted | They asserted the wrong choice of cluster or range. Both ends of the listed range are still restored |
| `OneStoppedNodeDelaysOnlyCreationsAfterAPowerCut` | Accepted, with a cost | The checks of existing logs are unchanged. The creation that it expected can give one name two logs, so it now waits for the stopped node, and the test requires that it then succeeds |
| `RestartProvesNoNameUnused…`, `OneWitnessOrNodeKeeps…`, `LogsInWithRareFiles…` | Stricter | Each keeps its case and adds one |
| `EveryRoleAgainstEveryEndpoint` | As strict | The writer gets by a grant the rights that it had by default |
| `NewPrimaryWhoseStateWriteFailed…` | Stricter | It requires that nothing is saved in the unstored term |
| `SharedJournalIsTheOnlyFlushOfAQuietLog` | Accepted, with a cost | A quiet log now syncs twice for each append. The count is still exact |
| `FinishedHandoverIsNotRepeatedInALaterTerm` | As strict | It asserts directly, for 3 s, what it had inferred from a release |
| `StaleNodeCreatesNoSecondIdentity` | As strict | Only the stale node's fixture changed |
| `checkHeldRecordsAreReadable`, `check_charges.go`, `hasFlipIn` | Accepted | Each exempts one exact case: a recorded loss, which another check verifies; a hold inside the window's own segment; a bit after the end of the log |
| `isProtectedSince` | Accepted, weaker for `default` | Holds may move back only after an override of the witnesses, as in the other logs. The primary then keeps more log |
| `LargestHoldIsDropped…`, `UnreadableLastPageIsATornTail…`, `PostgresEncryptedBackupRestoresOnlyWithItsKey` | Stricter | Their marks are gone |
| `CertificateGetsNoMore…`, `PostgresSeededFailovers` | As strict | New tests of this round. They wait for the same state instead of reading it once |
| `PostgresFenceTrustsNoPinOfAServerThatIsStarting` | Accepted | Its fake server sends PostgreSQL's other message for a start. A unit test has the former one |
| `checkCoverage` | Narrower than first written | It was added in this round, and now applies only to random runs, since scenarios change disks without the ledger. One scenario's failure under it, seed 37 of `AppointeeLeadsAfterAReturningPrimary…`, was not traced by this reader |
| `ConsumerChangesDoNotGrowALogWithoutRecords` | Accepted | That mark went with its bug. `ResetsCannotGrowALogWithoutRecords` covers its deletions and creations |
| `AppointeeLeadsAfterAReturningPrimary…`, `PostgresRestoreResolvesItsTargetOnce` | As strict | The first shares its steps with a new marked test. The second adds an assertion |
| The simulator's `attachCopies` | Stricter | It calls the product's code instead of a copy of it |

Three changes of the previous round had had no second reader. The 251 held ranges and the overlapping pauses are back as marked tests. `PostgresTimelines` keeps its commit, since a marked test shows that refusal in every run.

### The first reader's own changes, and those without a verdict

A model reviewer that wrote none of these changes compared 02926ca0 with 6a6d9696. It ran no test, so its two corrections are untried.

| Test or check | Verdict | Reason |
|---|---|---|
| `checkResumption` | Wrongly weaker, in one case | Its new exemption is right for a resumption, which has no ID. It also covers an accepted commit with a stale ID after an override, which the product must refuse. Corrected: the case now requires a resumption |
| `requireCapacityIsUsed` | Wrongly weaker, in one case | An interval between two commits is the right measure, and 90% stays. But the wait for the first commit is not counted. A stall there lowered the rate before, and now passes under the light writer's mark of 5 or 6 s. Corrected: that wait is at most `maxLightWait`, and both callers pass 30 seeds |
| The three mixed loads | Weaker for a valid reason | Load, seed, episodes and limits are unchanged. CI gives each a process of its own, so nothing changes there. Plain `go test` loses only the contention with other tests' clusters |
| CI: the suite `simulator` | As strict | `scenario-seeds` selects exactly the other tests, and its 30 seeds start at 1 |
| CI: the suite `race-witness` | Weaker for a valid reason | Only the three tests of `server_test.go` start goroutines of a witness, and all three still run under the race detector. A later such test needs `Serve` or `Snapshot` in its name |
| CI: `optional`, PostgreSQL 17 and 18 | Stricter | A test that no suite runs now fails the run, and both versions run more tests. The tests of the previous release are optional, so a shallow clone passes without them |
| `LossOfACutOffMemberIsRecorded…` | As strict | It waits for its precondition, and keeps every assertion |
| `needsDrainedNode` | Weaker for a valid reason in one case, otherwise stricter | The simulator's operator now also cancels a drain for a member on a leaving node, since a drained node gets no new replica. For `default` it cancels only if the commit set needs the node |
| `confirmEmptyLog` | Weaker for a valid reason | Progress may now need `trust_disks`, but only in that one wait and if nothing was ever saved. That is [a recorded cost](bugs/bug-first-image-starts-log-again.md) |
| `ReceiverFindsTheLogsEndWithoutItsOldestRecord` | Weaker for a valid reason | It forbade any read at another node, and the product then took a missing state for a clean one. Only the state's read is now allowed, and it must be able to fail. `StateBeforeTheSuffixIsReadOrUnverified` checks the result. The cost is a wait of up to 3 s |
| `PostgresFenceSeesWhatAReceiverRead…` | Weaker for a valid reason | Its wait no longer requires that the exception is the only one, since the outage is stored too. The expected refusal is unchanged |
| The fence tests with `--accept-async unverified` or `expectFenceOnlyAfterShutdown` | As strict, or stricter | This reader agrees with the verdicts above |
| `PostgresRegisteredPgBackRest…`, `PostgresNamedLogTakesNoName…` | Stricter | The first adds two refusals. The second also refuses the name of a log that does not exist yet |
| `ClusterRollsForwardBack…`, `PostgresAttachedReceiverMoves…` | As strict | They share their steps with new tests, and keep their assertions |
| `checkEmptiedWindow`, `checkDroppedHold`, `excuseOwnWindow`, `selectUnexplained`, `ledger.unfollowed`, `recordOverride` | Stricter | Each excuse now covers less: a node that was short of space, one member's window, members' flipped bits, log that the appointee lacked, an override without an intact disk |
| `checkExpiry`, `checkLastCopies`, `checkCopyCount`, `checkCopySites` | Stricter | They include the consumers' holds. The narrowing of `isKnownAtRemoval` to random runs leaves scenarios with the former rule, plus flipped segments |
| `recordUnnamedRelease` | Stricter in what it is for | It excused every release whose ranges ended early. It now requires that the primary reported the archive's end as unknown, and trusts that report |
| `mayDestroyReplica`, `mayFlipBit`, the simulator's `nextVersion` | Stricter | More disks may be lost, the rule for flipped bits is the same, and mixed builds pass through the real gates. A seed can therefore draw other faults than before |
| `TestStoredPlans`, `BusyMachinesCauseNoChurn` | As strict | The one plan with a mark is new, and its bug is a known issue. The limit of one swap is unchanged |
| `sites_test.go` and `LogsAreCheckedWithoutWitnesses…` in `admin`, `OverrideOrRestoreFollowsAnOutage` | As strict | Ranges replace a flag, and a message has changed. The last turns two cases that asserted a bug into a marked test |

No test of 0.4.0 was deleted: three were renamed. None has a new skip, and no stored plan has changed.
