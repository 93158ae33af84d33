# A fence without `--dsn` compared its host's clock with the server's

**Found by.** A model, from reading the code.

**Symptom.** Skew could admit a copy that was promoted before the fence, or refuse the right standby.

**Cause.** The fence stored the caller's time.

**Fix.** The record's own timestamp counts. The receiver measures the difference between the clocks of the server and the log's primary, and rounds it toward a refusal.

**Cost.** None. A failover of the log between the fence and the attach needed [another fix](bug-fence-time-of-earlier-primary.md).

**Test.** `TestFenceWithoutAReplicaStoresNoClockOfItsHost`
