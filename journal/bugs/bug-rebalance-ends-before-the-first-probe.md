# A rebalance ended before it knew of the new node

**Symptom.** In one CI run, `TestRemovalAndRebalanceKeepEveryRecord` started a rebalance 0.26 s after a node was added. It finished 0.13 s later and moved nothing.

**Cause.** From the logs and the code: the leader plans only for nodes that have answered its probe, and the new one had not yet. The plan was empty, which ends a rebalance.

**Fix.** While a node is not known to be reachable, a rebalance ends only three probe intervals after the cluster's last change.

**Test.** `witness.TestRebalanceWaitsForTheFirstProbeOfANewNode` freezes the new node for a second. Without the fix, the node gets 0 of its 6 replicas.
