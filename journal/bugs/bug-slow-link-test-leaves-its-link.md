# The test of slow links failed on a busy machine

**Found by** runs of the tests on a busy machine.

**Symptom.** `TestSlowUploadsAndDownloadsOutlastEveryTimeout` reported that an append did not stay on the slow link.

**Cause.** From reading: its context listed every node. If the handshake through the proxy took over 250 ms, another node answered first with the primary's direct address, and the client rightly used that.

**Fix.** The context lists only the proxy. The limits and assertions are unchanged.

**Cost.** None.

**Test.** `client.TestSlowUploadsAndDownloadsOutlastEveryTimeout`
