# The copy of a large batch timed out although its source was sending

**Found by** a model tester of the storage layer, as a lead.

**Symptom.** A repair, a catch-up or a backfill logged "a copy of log failed" for a healthy peer, and asked again.

**Cause.** A transfer made progress only with a whole frame, so a batch that took over 5 s on the link counted as silence, until the timeout had doubled often enough.

**Fix.** Any bytes that arrive on the transfer's connection count as progress.

**Cost.** None.

**Test.** `TestNextTransferAfterAnEvent`, the case of a frame that is still arriving.
