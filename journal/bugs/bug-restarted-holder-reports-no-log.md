# A lagging standby skipped its held log after a restart of all nodes

**Found by:** the simulator, in 1 of 38,000 seeds.

**Symptom:** A standby was emptied, and re-entered the commit set while it still copied old log. All nodes then lost power, and it became the primary. It made a lagging standby
start again at the newest checkpoint, although another standby was attached and had the log that was held for it. No saved record was lost.

**Cause:** A member's account ended at the saved position that it or the primary knew (`Keeper.DescribeHolding`, `Planner.describeStandby`). After a power cut that position is
about a second old, and it advances only once the new term has saved its start marker. Here it preceded the primary's log, and the holder's report replaced its account in the ledger.
So `FindDeliverableStart` saw no holder of the gap.

**Fix:** A log starts at a saved checkpoint, so all log before the primary's is saved. `Planner.describeStandby` counts a standby's flushed log up to where the primary's
started when its term began, if that is after the known saved position.

**Rejected:** Counting that log only in `FindDeliverableStart`, for attached standbys. A holder that reports and then stops would still have too short an account, as would the next primary's ledger.

**Cost:** None.

**Test:** `sim.TestHoldOutlastsARestartOfAllNodesUnderAnIncompletePrimary`.
