# A stale node's answer ended a read

**Found by** a model tester who checked a record of clients' requests.

**Symptom.** After a switchover or a partition, a read of a saved offset failed with `out_of_range`. From reading: a stale node said `diverged` of a later term's cursor, and a read could get 421.

**Cause.** A node judged by its own log alone, and the client believed the node that its cached view named as the primary.

**Fix.** `View.CheckStart` says `out_of_range` only once the node has proved that it has all that was saved when the request arrived: a primary by confirming its term, a standby by its staleness. `diverged` needs that proof or a later term in the log. Anything else is `unavailable`. The answer is marked as confirmed; for an unmarked one, from an earlier release, the client asks every node.

**Cost.** `out_of_range` takes a confirmation. On a node that is cut off or lags by over 2 s, such a read waits for its timeout.

**Test.** `reads.TestRefusalIsFinalOnlyWithProof`, `client.TestUnconfirmedEndOfTheCachedPrimaryIsNotFinal`, `client.TestOneNodesRefusalIsNotTheResultOfACanceledRead`
