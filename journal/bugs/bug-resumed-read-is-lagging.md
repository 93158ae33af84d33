# A resumed read failed as lagging, or hung

**Found by** model testers of the clients and of a record of requests.

**Symptom.** A follower that moved to a trailing standby failed with `ErrLagging`, and so did one beyond the end of an overridden log, which should get `ErrDiverged`. A bounded read that moved to a cut-off standby waited there past its timeout.

**Cause.** The reader resumed with a `MinOffset` of its own. The node checked that before the term, and the client took the refusal as final. Heartbeats of a node that lacked the rest of a bounded range counted as service.

**Fix.** A resumed read sets no `MinOffset`, and the node checks for divergence first. A node that is behind the reader, or lacks the rest of its range, is a transient failure. If a provably current node lacks it, the read has diverged.

**Cost.** None.

**Test.** `client.TestResumedFollowerWaitsForANodeThatTrails`, `client.TestResumedReadOnANodeThatLacksItsRange`, `reads.TestRefusalIsFinalOnlyWithProof`
