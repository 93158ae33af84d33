# Two gaps in the evidence for a removal

- **Found by:** a model's review of the code.
- **Symptom:** a member that had never reported could be removed with the only copy of log that the archive had yet to take. A node reported a last segment with known damage as intact, and itself as having all later log.
- **Cause:** for an unreported member, only the other members' own windows counted beyond the log that was known to exist. `Keeper.DescribeCopy` ignored `IsTailDamaged`.
- **Fix:** the archive's hold counts like such a window, with or without a primary. A damaged last segment is reported as damaged.
- **Cost:** while neither that member nor the archive has ever reported to the primary, the removal may need `--allow-history-loss`.
- **Test:** `retention.TestUnknownMemberMayHaveTheLastCopyOfAHold`, `admin.TestRemovalWithoutAPrimaryGuardsTheHolds`, `history.TestDamagedLastSegmentIsNoCopy`.
