# An old loss excused a new one

**Found by** a model tester of the operator's tools.

**Symptom.** The only holder of old log started once with an empty directory, and then got its own back. When that log was damaged later, `verify` exited with 0 and no loss was recorded.

**Cause.** The first loss stayed in the configuration, and recorded log was not owed.

**Fix.** The primary commits `record_restoration` when a holder keeps such log again. The loss stays listed, but no longer excuses that range.

**Cost.** One epoch when lost log returns.

**Test.** `sim.TestSecondLossOfRestoredLogIsRecorded`.
