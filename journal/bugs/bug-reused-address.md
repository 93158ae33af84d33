# A reused address stopped the discovery through witnesses

**Found by** a model tester of the clients.

**Symptom.** Once a new node had a retired node's address, a context that worked only through its witness failed at once.

**Cause.** The mismatch of names counted as a rejection of the client.

**Fix.** Another or a revoked server of the cluster is a failure of that address only. Another cluster's server is still a rejection, but the witnesses get 1.5 s to answer.

**Cost.** A context of the wrong cluster fails 1.5 s later.

**Test.** `client.TestAnotherNodeAtAListedAddressIsNoRejection`, `session.TestAnotherClusterAtTheOnlyAddressLeavesTimeForAWitness`
