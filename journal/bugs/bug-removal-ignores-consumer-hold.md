# A removal or a move left a consumer's records with one copy, or none

- **Found by:** a model tester, in three ways.
- **Symptom:** a replacement ended while the new node had 2% of the held log. A move left that log to an archive, which expired it. After an override, the stopped nodes were removed with the last copy, without a flag.
- **Cause:** `MayLeave` counted copies of the policy's window only. The archive counted as a copy of held log, but did not keep it. A member that had never reported was guarded only for log that was known to exist.
- **Fix:** the hold is a claim of every holder; see [the design](../coverage.md). An unreported member may have all that the hold covers, with or without a primary.
- **Cost:** a removal waits for the held log to be copied and verified. The archive keeps it past `archive_age`.
- **Test:** `retention.TestRetiringMemberWaitsForTheCopiesOfHeldLog`, `retention.TestArchiveKeepsHeldLog`, `retention.TestUnknownMemberMayHaveTheLastCopyOfAHold`, `admin.TestRemovalWithoutAPrimaryGuardsTheHolds`, `sim.TestRandomFaultsWithSlowCopies`.
