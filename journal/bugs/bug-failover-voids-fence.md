# A failover of the log voided a fence without `--dsn`

**Found by.** A model, from reading the code.

**Symptom.** A standby that was promoted after the fence, but had not attached when the log failed over, was refused as a copy.

**Cause.** The fence's timestamp is on the previous primary's clock, so the fence counted only from the new term's start.

**Fix.** Each node notes when its log's end last changed, and keeps that at a new term. A fence before that end counts from that time. A member of the commit set has the fence before the command returns.

**Cost.** One more read of the log's state for each published view. A node that was restarted after the fence, or received it or another record after the promotion, knows only a later time. The standby must then still be named with `postgres attach`.

**Test.** `TestFenceWithoutAReplicaAdmitsAPromotionBeforeTheNextTerm`, `TestFenceWithoutAReplicaStoresNoClockOfItsHost`
