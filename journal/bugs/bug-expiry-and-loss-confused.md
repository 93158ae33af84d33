# Expired objects were taken for lost, and lost ones for expired

- **Found by:** model testers of the operator's tools.
- **Symptom:** a restored cluster said nothing of a lost first object. A drill and `verify` reported objects as lost that expired while they ran.
- **Cause:** a restored cluster started its claim at the first object that it listed, and `verify` read the claim once for each step.
- **Fix:** a restored cluster inherits its ancestor's recorded start, and follows it past log that it has not copied yet. That log is no loss of history. `verify` rereads the claim at each hole. `archive show` and `init` name lost ranges.
- **Cost:** one more listing in each audit of a restored cluster. A drill that falls behind its origin's expiry no longer claims its earlier copies.
- **Test:** `archive.TestRestoredClusterTellsLostFirstObjectsFromExpiredOnes`, `TestLogThatALiveAncestorExpiresBeforeItsCopyIsNotMissing`, `TestVerifyIgnoresObjectsThatExpireMeanwhile` and, on real processes, `TestRestoredClusterReportsALostFirstObject`.
