# The client's HTTP requests accepted any server of the cluster

**Found by.** A model tester of the clients.

**Symptom.** A server with another name at a witness's address could give a Go client its members, and confirm a `Trim`.

**Cause.** Only the native protocol passed the expected name to the handshake.

**Fix.** The request for the configuration and the trim pass it too.

**Cost.** A context whose every name is outdated no longer finds the cluster through a successor at the same address. Run `context refresh`.

**Test.** `client.TestAnotherServerAtAWitnessAddressGetsNoRequest`
