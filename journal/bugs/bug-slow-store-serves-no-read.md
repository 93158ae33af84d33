# A slow store served no read, whatever its timeout

**Found by.** A model tester of the operator's tools.

**Symptom.** With 9 s to the first byte of each object, `read --timeout 90s` failed with a bare `i/o timeout`.

**Cause.** A node's keepalives stop after 3 s without a byte from the store. The reader then left it, which canceled the request, and waited only 1 s longer in each round.

**Fix.** From the second round on, a node that has sent a keepalive may be silent for the reader's timeout, up to the 15 s for which a node waits for an object, counted from that keepalive. The error names the disk and the store.

**Failed attempts.** Ending that wait at the deadline. The first round had used a part of it, so the default timeout still failed with 6 s.

**Cost.** If no node serves the first round, a hung one takes 13 s of each later round, or up to 18 s with a longer timeout. A read of a hung store fails up to 15 s later.
A store that needs 15 s for a byte still serves no read: that limit is how a node [finds a hung object](bug-hung-object-taken-for-outage.md), and it must stay below the uploader's timeout. The first round uses 1 s of the timeout for each node, so ten nodes need more than the default.

**Test.** `client.TestSecondRoundWaitsForANodeWithASlowStore`, `client.TestSecondRoundGivesASlowStoreTheFullTimeout`, `client.TestLongTimeoutCoversTheWaitOfANodeForAnObject`, and the marked `archive.TestSlowObjectIsServed`
