# An override discarded the log that a standby had just detached

- **Found by:** a model tester of the core.
- **Symptom:** the main site failed just after the only remote standby had begun to rejoin. `failover --allow-data-loss` took that standby for empty, quarantined all of its intact log, and started again at offset 0.
- **Cause:** a rejoin detaches the log before any new batch arrives. The report to the witnesses described only the contiguous log, and an appointee with an empty one took its detached ranges for diverged.
- **Fix:** a node with an empty log reports its last detached range, also while it detaches. If it is appointed, `wal.Log.Reattach` makes that range the log again, as a truncation that recovery completes.
- **Failed attempts:** none. Detaching only once the new checkpoint has arrived would leave the same state after a crash before the first flush.
- **Follow-up:** a tester had a range with damage in its last segment appointed beside an intact log, and cut below the plan's end. A node without a primary now scans that segment, and reports only what a reattachment would keep.
  Another standby's detached range also counted as a source for the repair of the appointee's last segment, but was deleted at the attach. A standby now reattaches a range that the primary can continue.
  The scan never ran if the primary fell silent with its link open; it now starts after half of `failure_timeout`. An appointee whose reattachment ends below its report, through later damage, exits instead of leading.
  That exit first also struck a node that was appointed while it detached. And a range longer than the appointee's log was still cut as diverged; it is now reattached, and loses only its tail.
- **Cost:** none in speed or format. After that exit, the operator restarts the node and repeats the override.
- **Test:** `sim.TestStandbyThatIsAppointedWhileItDetachesLeadsWithItsWholeLog`, `sim.TestStandbyScansItsDetachedLogWhileThePrimaryIsSilent`, `sim.TestAppointeeStartsNoTermBelowTheEndThatItReported`, `sim.TestStandbyContinuesADetachedLogThatEndsInTheLastSegmentOfANewPrimary`, `sim.TestStandbyReportsADetachedLogOnlyUpToDamageInItsLastSegment`, `sim.TestOverrideKeepsTheLogThatAStandbyHasJustDetached`, `wal.TestReattachmentKeepsEveryRangeWhereverItCrashes`, `wal.TestReattachmentQuarantinesTheLogFromDamageInTheLastSegment`.
