# A tail reader was throttled when only processors were short

**Found by** a model tester of the core.

**Symptom.** On three busy cores, the reader of a batched `bench` fell behind until its records were released.

**Cause.** A reader loses its credit while the kernel's round trip shows a queue. A reader that waits for a processor delays its acknowledgements: traces showed 1 to 7 ms on loopback, mostly with at most two segments unacknowledged.

**Fix.** The round trip counts only while the connection has more than two segments in flight. Then 30 of 30 runs passed; the tester had seen 3 of 10 fail.

**Cost.** On a full network, a reader with nothing in flight gets its credit for one more millisecond. The effect on commits was not measured.

**Test.** `transport.TestDelayedAcknowledgementIsNoQueue`
