# A rejected certificate waited for a silent node

**Found by** a model tester of the clients.

**Symptom.** With one frozen standby, a revoked certificate failed only after 10 s.

**Cause.** A rejection was reported only once every node had failed.

**Fix.** It is also reported 1.5 s after a majority has rejected the client, if no node has accepted it.

**Cost.** None.

**Test.** `session.TestRejectionByMostNodesDoesNotWaitForASilentOne`
