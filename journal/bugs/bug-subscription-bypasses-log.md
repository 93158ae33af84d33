# A subscription's commits bypassed the log unnoticed

**Found by.** A model tester of the clients and connectors.

**Symptom.** An apply worker confirmed rows to its publisher after a fence, and a restore lacked them.

**Cause.** A subscription has its own `synchronous_commit`, `off` by default, which the check did not read.

**Fix.** It is the exception `subscription:NAME`.

**Cost.** `check` and the fence fail for such a database until the setting is corrected or accepted.

**Test.** `TestPostgresCheckOfAFencedPrimaryIsCompleteAndOutlastsIt`
