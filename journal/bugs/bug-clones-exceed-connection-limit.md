# Clones held more connections than documented

**Found by** a model tester of the clients.

**Symptom.** On a slow cluster, 3,000 clones of a client exceeded two connections each plus 6,144.

**Cause.** The limit counted links, and on a busy machine a socket outlives its link.

**Fix.** A dial waits until a closing connection has returned its descriptor. The run with 3,000 clones was not repeated.

**Cost.** Such a dial starts later.

**Test.** `client.TestDialWaitsUntilAClosingConnectionReturnsItsDescriptor`
