# An async standby wrote log into its reserve

**Found by** a model tester of the storage layer.

**Symptom.** A standby whose disk was smaller than the history window ended with no free block.

**Cause.** The reserve was enforced only by refusing appends, which no async standby causes.

**Fix.** The primary sends such a standby no more than its reported free bytes, and a full one neither fetches nor takes relayed log. It still gets a term's start if it is current, and the end of a log that has stopped, so that it can serve reads.

**Cost.** The standby lags earlier. A frame in flight may still take a part of the reserve.

**Test.** `TestAsyncStandbyWithASmallDiskKeepsItsReserve`.
