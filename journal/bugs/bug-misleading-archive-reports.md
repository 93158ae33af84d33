# Three misleading reports of lost or cold log

- **Found by:** a model tester of the operator's tools.
- **Symptom:** the alert for a loss went on after its log was back, `verify` called a cold object damaged, and `archive_gap` named only the later of two adjacent gaps.
- **Cause:** the metric ignored restorations, a problem of `verify` had no kind, and the finding took one record for the whole gap.
- **Fix:** the metric skips restored losses, a cold object counts as not checked, and adjacent gaps are joined.
- **Cost:** `verify` exits with 4 instead of 1 if its only problems are cold objects.
- **Test:** `metrics.TestLossTimestampIgnoresRestoredLog`, `archive.TestVerifyTellsAColdObjectFromADamagedOne`, `cli.TestVerifyCallsAColdObjectUnreadAndNotDamaged`, `archive.TestAdjacentGapsAreReportedAsOne`.
