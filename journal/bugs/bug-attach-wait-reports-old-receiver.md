# `attach --wait` took the previous receiver for the new one

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** It reported that commits wait for the log, with settings that could not connect.

**Cause.** A report did not say with which settings its receiver ran. While a `postgres receive` streamed, the node's own receiver was not considered at all.

**Fix.** The report carries the settings, and `status` ignores one with earlier settings. Beside a `postgres receive`, the node's receiver must have reached the slot.

**Cost.** None.

**Test.** `TestAttachIsDoneOnlyOnceTheNewSettingsHaveConnected`
