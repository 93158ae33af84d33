# The first baseline hid a damaged last copy

**Found by** a model tester of the operator's tools.

**Symptom.** After an upgrade, `verify` called a damaged last copy "recorded as lost" and exited with 0. No loss was recorded, and `check` was OK.

**Cause.** The baseline took all log that no holder had intact for rightly released, also what a holder still stored with damage.

**Fix.** A node reports its damaged segments, detached ones too. Those that a window covers are owed, so their loss is recorded.

**Cost.** None.

**Test.** `history.TestDamageThatPrecedesTheBaselineIsALoss`.
