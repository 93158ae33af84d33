# Seeds that failed at 12a52cf

**Found by** sweeps of the simulator. A seed replays only at its commit, so each was traced there. The [baseline](../history-baseline.md) and the fixes beside it had removed every cause.

| Seeds | Symptom | Cause | Test |
|---|---|---|---|
| 3224, 31011563 | A read skipped covered log, or a node was wrongly complete. | A restarted primary emptied the account of a silent member. | `sim.TestAccountOfASilentMemberSurvivesRestartsOfThePrimary` |
| 31003972 | A shorter window gave up a last copy. | A resynced member that had never reported was taken to have no older log. | `sim.TestMemberThatNeverReportedKeepsItsLongerWindow` |
| 31005091 | A release gave up a last copy. | The start of a segment had replaced a damaged whole one. | `wal.TestStartOfASegmentDoesNotReplaceAllOfIt` |
| 31002599 | A false loss. | A restarted primary owed log that had left an age window. | `history.TestNewPrimaryInventsNoLossAtTheStartOfAnAgeWindow` |
| 31014424 | A false loss. | A restarted primary owed log that was released before a window grew. | `sim.TestLogThatWasReleasedBeforeALongerWindowIsNoLoss` |
| 31011878, 31016558, 31027772 | A loss was not recorded. | The owed log did not survive a change of primary, among wiped disks or failed writes of `node.json`. | `sim.TestLossIsRecordedAlthoughNoDiskHasALedger` |
| 31006834, 31026930 | A loss was not recorded. | None had happened. After a failed sync, the check counted a repaired bit as flipped. | The check now reads the byte. |
| 4998 | A resynced node halted. | The start of its new log moved back into its detached range. | `sim.TestStartOfAnEmptyLogDoesNotMoveIntoItsDetachedRange` |
| 32000255 | The archive lacked a range. | The store had lost the record of its expiry. | `archive.TestLostRecordOfAnExpiryLeavesNoMissingLog` |

`sim.TestArchiveExpiresNothingThatAnIncompletePrimarysWindowCovers` failed under 3 of 100 seeds there, each time in its setup and with no failed check of the archive. In the one that was traced,
the switchover took 6 s, so the new primary had finished its backfill. It now passes under 150 of 150.

One false `complete` on [real processes](../seeded-operator.md) was not reproduced. A node stops calling itself complete before it skips log (`sim.TestNodeIsNotCompleteWhileItSkipsLog`),
which leaves the race in that test as the likely cause.

**Cost.** None.
