# A client kept the epoch of an abandoned site that it no longer reached

- **Found by:** a model tester of the fix for [separate overrides](bug-clocks-order-separate-overrides.md).
- **Symptom:** a Go client had learned the higher epoch of a site whose override was abandoned. With that site's nodes down, it found no primary until it was restarted.
- **Cause:** only a node of that site could tell it to accept a lower epoch.
- **Fix:** a location lists its forced terms. When a witness shows a lower epoch with an override that the list lacks, the client asks every witness of its own
  epoch for a linearizable read. It adopts the lower epoch if a majority of them follow such an override, so that its own can commit nothing more.
- **Rejected:** trusting any node or a single witness. A cut-off site that the client's override abandoned gives the same answers, even to a linearizable read, and would acknowledge appends that are lost.
  Rolled-back witnesses have no override that the client lacks, so they do not move it either.
- **Cost:** one optional field in `Location`, and one optional HTTP parameter. An earlier release omits the first and refuses the second, and the client then waits as before.
  So does a client that reaches no majority of its epoch's witnesses.
- **Test:** `fault.TestClientLeavesAnAbandonedOverrideWhoseNodesAreUnreachable`, `session.TestSessionLeavesAnAbandonedTermWhoseNodesAreUnreachable`, `authority.TestLinearizableConfigurationNeedsAWitnessMajority`.
