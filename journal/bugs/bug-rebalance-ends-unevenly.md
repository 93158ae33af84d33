# A rebalance ended with a node short of a replica, or did not end

**Found by.** `logcommands.TestChangeOfNodesWaitsForAllLogs`, which failed in some runs, and a seed of the simulator. Both were traced by an independent model tester.

**Symptom.** `rebalance --wait` said "Done" while one node had two replicas more than the new one. In the simulator a rebalance made no move and had not ended after 45 s.

**Cause.** The plan never moved the replica of a primary. With four logs on three nodes, one node leads two. If the other two logs moved first, which their random IDs decide, that node had only primaries left.
The host's load, which was the first guess, played no part.

The second was a log with `sync_standbys = 0` whose primary could not go to its home site. The leader planned only when no log was moving, and a blocked move counted, for a minute or for good.

**Fix.** A last pass of the plan may move a primary's replica, which then hands over as in a node's removal. A log that copies nothing and waits for an operator or an unreachable node no longer counts as a move in progress.
`rebalance --wait` still names that log, and waits for it.

**Tests.** `placement.TestRebalanceEvensReplicasWhicheverNodesHaveThePrimaries` and `witness.TestBlockedMoveDoesNotHoldUpARebalance`.
