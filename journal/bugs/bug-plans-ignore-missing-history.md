# The recovery plan and `check --assume-lost` overlooked missing history

- **Found by:** three model testers, independently.
- **Symptom:** the survivors were current, but lacked 98% of the log. The plan had a `lost_after` of a second ago, and the prediction was `continues`, with exit status 0.
- **Cause:** both looked only at the end of the survivors' logs.
- **Fix:** both subtract the survivors' and the archive's ranges from the log that must be kept; see [the design](../coverage.md). The plan has `missing_ranges` instead of `lost_after`, and is refused if those grow after its confirmation.
  The prediction has them too, and the outcome `loses_history`.
- **Cost:** the loss of a site whose node alone has a longer window is now a warning.
- **Test:** `admin.TestRecoveryPlanNamesTheHistoryThatNoSurvivorHas`, `admin.TestPredictionNamesTheHistoryThatOnlyTheSiteHas`, `admin.TestPredictionCountsAMembersOwnWindow`, and `checkMissingLog` in every random run of the simulator.
