# One expired node certificate failed appends while the other nodes were down

**Found by.** A model tester of the clients.

**Symptom.** An append failed at once instead of waiting for the other nodes to return.

**Cause.** Once every node had failed, any rejection counted as one of the client.

**Fix.** A node's own invalid certificate counts only if most nodes reject the client or have such a certificate.

**Cost.** A client with an outdated authority waits for its deadline while most nodes are down.

**Test.** `client.TestExpiredCertificateOfAMinorityFailsNoAppend`
