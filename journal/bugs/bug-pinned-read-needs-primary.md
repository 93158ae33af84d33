# A read of one node failed if that node had been the primary

**Found by** a model tester of the clients.

**Symptom.** `read --node` and `--site` failed on the last running node.

**Cause.** A node that believed that it led confirmed its term for every bounded read.

**Fix.** Such a request allows a stale end. The node tries to confirm its term for 500 ms, and then serves the read with its lag.

**Cost.** None.

**Test.** `fault.TestDeposedPrimaryNeitherKeepsNorRefusesAFollower`
