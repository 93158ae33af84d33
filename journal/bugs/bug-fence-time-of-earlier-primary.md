# A fence's timestamp was read on the clock of a later primary

**Found by.** A model, from reading the code. A model tester then showed it with skewed clocks.

**Symptom.** After a fence without `--dsn` and a failover of the log to a node whose clock is ahead, a copy that was promoted before the fence attached. With a clock that is behind, the right standby was refused.

**Cause.** The receiver converted the timestamp with the current primary's clock.

**Fix.** The primary reports when its term began. No fence counts as earlier, and one that it had saved by then counts as of that time.

**Cost.** A standby that was promoted between such a fence and a failover of the log was refused, until [another fix](bug-failover-voids-fence.md).

**Test.** `TestFenceWithoutAReplicaStoresNoClockOfItsHost`
