# An override made lost objects pass for expired log

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after an override, `check` and `verify` no longer reported the loss of the oldest objects, and a read of the archive skipped them.
- **Cause:** the uploader ignored a recorded start from before the override, and took the first object for the start.
- **Fix:** it keeps that start, as far as it precedes the fork.
- **Cost:** none.
- **Test:** `archive.TestOverrideDoesNotTakeLostFirstObjectsForExpired`, `archive.TestOverrideBeforeTheExpiredEndClaimsItsNewLog`.
