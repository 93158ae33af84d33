# Planned steps stopped writes, because a running member counted as able to serve

- **Found by:** model testers of maintenance, many logs and the reports.
- **Symptom:** each of these exited with 0 or gave a wrong "yes".
  - A retiring primary was replaced by a standby with a full disk, and a move went to disks that were too small and could not be undone.
  - `rebalance` moved a receiver to a node that could not log in.
  - A raise of `sync_standbys` stopped writes for the whole catch-up of a returning site.
  - `upgrade status` permitted restarts without a primary, and counted a spare that was minutes behind.
  - `log create` chose a lost site.
  - `check --assume-lost` counted a full disk, and restarted processes as the commit set.
- **Cause:** each caller judged members by itself, mostly by whether they answered.
- **Fix and cost:** see [readiness.md](../readiness.md). `log create` ranks reachability first, and `log place` compares the log's size with the free space.
- **Test:** `admin.TestChangeThatWouldStopWritesIsRefusedWithTheReason`, `admin.TestRestartIsBlockedWithoutAReadyReplacement`, `admin.TestPredictionCountsOnlyMembersThatCouldServe`,
  `commitset.TestSelect`, `placement.TestNewLogAvoidsTheLargestSiteWhileThatIsLost`, `placement.TestFormerPlacementKeepsTheReplicasThatStillRetire`, `postgres.TestPostgresPlannedHandoverGoesOnlyToANodeThatCanLogIn`.
