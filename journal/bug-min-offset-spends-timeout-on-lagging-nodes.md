# Lagging nodes used up the timeout of a read with MinOffset

- **Found by:** a model tester of the clients.
- **Symptom:** with five of a site's six nodes cut off, 9 of 24 reads with `--site` and `--min-offset` failed after 10 s, although the sixth node had the record.
- **Cause:** the reader asks one node at a time, and each lagging one waits 3 s for the offset.
- **Fix:** in the first round, each node gets an equal share of the remaining `Timeout`, and at least a second.
- **Rejected:** extending the deadline by those waits, which would break the bound that `Timeout` gives.
- **Cost:** with a short `Timeout`, a reader leaves a node that would have had the offset within its 3 s, and asks the next. A `Timeout` of less than a second for each node can still end before all are asked, as for silent nodes.
- **Test:** `client.TestLaggingNodeLeavesTimeForTheOthersToServeMinOffset`.
