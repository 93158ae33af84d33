# A lagging standby skips its held log after a restart of all nodes (open)

**Found by:** the simulator, in 1 of 38,000 seeds.

**Symptom:** A standby was emptied, and re-entered the commit set while it still copied old log. All nodes then lost power, and it became the primary. It made a lagging standby
start again at the newest checkpoint, although another standby was attached and had the log that was held for it. No saved record was lost.

**Cause:** A member's account ends at the saved position that it or the primary knows (`Keeper.DescribeHolding`, `Planner.describeStandby`). After a power cut that position is
about a second old, and it advances only once the new term has saved its start marker. Here it preceded the primary's log, and the holder's report replaced its account in the ledger.
So `FindDeliverableStart` saw no holder of the gap.

**Why it is open:** It was found too late to test a change of retention, and no fix was tried. All log before the primary's is saved, so
`FindDeliverableStart` could count each attached standby's flushed log up to there, as `reviewOffer` does.

**Test:** `sim.TestHoldOutlastsARestartOfAllNodesUnderAnIncompletePrimary` is marked. The standby skips nothing if the new term saves a record before it attaches.
