# A lagging standby released records by a commit that it lacked

- **Found by:** a model tester of clients and consumers.
- **Symptom:** after an override to a lagging site, a consumer was back at offset 0 and its reset succeeded, but the standbys had deleted those records.
- **Cause:** every member got the hold as of the primary's end of the log.
- **Fix:** [a release waits for the log that justifies it](../release-order.md). The override also reverts a drop of holds that its appointee had not applied, which would otherwise take the hold of a consumer whose commits are lost.
- **Cost:** see that file.
- **Test:** `sim.TestLaggingStandbyKeepsWhatAnUnreceivedCommitReleases`, `sim.TestRandomFaultsWithLaggingSites`.
