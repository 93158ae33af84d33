# After an override, a lagging standby served no reads

**Found by** a model tester of the core.

**Symptom.** A standby that had lost its hold served its log until `failover --trust-disks`. It then answered "has not caught up" for as long as its link was slower than the writes.

**Cause.** An override may give up saved log, so it stopped reads until the node had reached the new primary's saved position. A standby that is sent no log never does.

**Fix.** A node that was serving resumes once a primary of the new term has accepted its log, by terms and checksum, and knows its own saved position. One that has to discard log still catches up first.

**Failed attempts.** None.

**Cost.** None. Its staleness is unknown until it has caught up, so `max_lag` still refuses it.

**Test.** `TestStandbyWithoutItsHoldServesItsLogAfterAnOverrideThatKeepsIt`.
