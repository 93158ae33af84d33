# Damage to unsaved log disqualified the only log with every saved record

**Found by** a model tester that tried to break [flush marks](bug-damage-before-later-flush.md). No release had it.

**Symptom.** The commit set was killed. The primary had a flipped bit in an unacknowledged record, and its standby one in its last flush. The standby was appointed, and the primary truncated its intact copy of an acknowledged record.

**Cause.** Recovery no longer cut the primary's log at the damage, and the witnesses skipped a log that no peer could repair, with its intact part.

**Fix.** That part now competes with the undamaged logs. If it wins, its node quarantines the rest. The witnesses wait until the node has found where it ends.

**Cost.** None.

**Test.** `TestRecoveryKeepsTheLogBeforeDamageThatNoPeerCanRepair`.
