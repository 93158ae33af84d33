# A follower stayed on a deposed primary

**Found by** a model tester who checked a record of clients' requests.

**Symptom.** A follower on a primary that was cut off from the cluster got no record and no error for as long as the partition lasted.

**Cause.** Heartbeats counted as service, whatever staleness they reported.

**Fix.** A Go reader leaves a node that has no record for it and is over 2 s stale, and refreshes its view meanwhile. For HTTP and earlier clients, a stale primary ends an idle stream as `unavailable` unless it can confirm its term.

**Cost.** While no permitted node is current, each follower reconnects every 5 s.

**Test.** `fault.TestDeposedPrimaryNeitherKeepsNorRefusesAFollower`, `client.TestFollowerLeavesEveryStaleNode`
