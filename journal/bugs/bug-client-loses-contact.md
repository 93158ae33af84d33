# A running reader stopped following the members

**Found by** a model tester of the clients.

**Symptom.** A follower did not outlive the replacement of every process, if its first contact had been a standby.

**Cause.** That link was closed as surplus, and only a link that failed was replaced. From reading: the same followed when the only connected clone closed.

**Fix.** Closing the last link connects to the primary. When a clone closes it, the oldest client in use does that.

**Cost.** A client that only reads keeps one idle connection to the primary.

**Test.** `session.TestIdleSessionReplacesItsOnlyLinkToAStandby`, `client.TestClientConnectsWhenItsOnlyConnectedCloneCloses`
