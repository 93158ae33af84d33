# A failover appoints a standby that cannot take writes (open)

- **Found by:** a model tester of [readiness](../readiness.md), for a full disk, and by reading for the database's login.
- **Symptom:** writes stayed refused although another synchronous standby had space.
- **Cause:** `Report.CanLead` knows only health and damage, and a full primary offers no switchover.
- **Fix to try:** the witnesses' leader prefers a standby that reports space and a login. That choice is outside `Apply`.
- **Test:** `sim.TestFailoverPassesOverAStandbyWithAFullDisk` and `postgres.TestPostgresFailoverEndsAtANodeThatCanLogIn`, marked.
