# A slow store served no read, whatever its timeout

**Found by.** A model tester of the operator's tools.

**Symptom.** With 9 s to the first byte of each object, `read --timeout 90s` failed with a bare `i/o timeout`.

**Cause.** A node's keepalives stop after 3 s without a byte from the store. The reader then left it, which canceled the request, and waited only 1 s longer in each round.

**Fix.** From the second round on, a node that has sent a keepalive may be silent for 10 s, within the reader's timeout. The error names the disk and the store.

**Cost.** If no node serves the first round, a hung one takes 13 s of each later round. A store that needs longer than that still serves no read.

**Test.** `client.TestSecondRoundWaitsForANodeWithASlowStore`
