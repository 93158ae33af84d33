# A log whose primary was draining got no replacement for a lost replica

- **Found by:** the simulator, in the stored plan `TestRandomFaultsOfSites-48200058`.
- **Symptom:** a log had two replicas. One node was drained and the other lost, so the drained one stayed the primary. The witnesses said "the log has no reachable primary", added no replica, and writes and the lost node's removal waited for ever.
- **Cause:** the placement took a draining node for an unreachable one, so that it would get no new role. For the same reason, `drain` and then `standby remove` dropped a node's replicas before their replacements had joined.
- **Fix:** a draining node gets no new replica or role, but counts as running where it leads or supplies a log.
- **Cost:** none.
- **Test:** `placement.TestDrainingNodeStillLeadsAndSuppliesAMove`, and that plan.
