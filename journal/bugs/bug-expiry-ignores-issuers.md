# `check` ignored the expiry of a certificate's issuers

**Found by:** a model tester of the operator's tools.

**Symptom:** Seconds before an intermediate expired, and every connection with it, `check` was OK and the metric gave 365 days.

**Cause:** Only the leaf's `NotAfter` was reported.

**Fix:** `check`, `status`, `cert list` and the metric use the first expiry in the chain, its root included.

**Cost:** None.

**Test:** `TestExpiryIncludesTheIssuers`.
