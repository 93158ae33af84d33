# The test of stripes failed on a busy machine

**Found by** runs of the tests with the race detector on three shared cores.

**Symptom.** `TestLinkThatOneConnectionCannotCarryIsStripedAndStaysInOrder` found log on 6 to 9 connections instead of 10, in 3 of about 20 loaded runs.

**Cause.** A frame is striped for the load of the interval before it. The test's one writer sent small records between the large ones, and where that took over 100 ms,
the synchronous link rightly returned to one connection just before each large frame.

**Fix.** A second writer has the next large record ready, so the link stays busy. The limits and assertions are unchanged. Under the same load, five of five runs needed two of the six rounds.

**Failed attempts.** A slower proxy, and two large records from one writer. Both left the idle time, and still needed up to five rounds.

**Cost.** None.

**Test.** `node.TestLinkThatOneConnectionCannotCarryIsStripedAndStaysInOrder`
