# `policy set sync_sites 2` ended while records were in one site

- **Found by:** two model testers, independently.
- **Symptom:** one remote standby lagged, and another still copied its history. The command exited with 0, and the loss of the main site then lost the records between the two.
- **Cause:** the wait counted the sites of members with `Complete`, which ignores all log after a member's end. It also ignored the consumers' hold.
- **Fix:** the wait and `sync_sites_pending` compare saved ranges; see [the design](../coverage.md). They name the offsets that they wait for.
- **Cost:** the command waits longer, until the promise holds.
- **Test:** `admin.TestRaisedSyncSitesIsDoneOnceTwoSitesHaveTheHistory`, `admin.TestSyncSitesCoversTheConsumersHold`, `sim.TestRandomFaultsWithSlowCopies`.
