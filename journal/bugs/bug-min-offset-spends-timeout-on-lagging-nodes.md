# Lagging nodes used up the timeout of a read with MinOffset (partly open)

- **Found by:** a model tester of the clients.
- **Symptom:** with five of a site's six nodes cut off, 9 of 24 reads with `--site` and `--min-offset` failed after 10 s, although the sixth node had the record.
- **Cause:** the reader asks one node at a time, and each lagging one waits 3 s for the offset.
- **Fix:** once one node has refused for its lag, each further one gets an equal share of the remaining `Timeout`, and at least a second.
- **Failed attempt:** giving the first node only a share too. A tester found that with four nodes none then had the time to refuse, so an offset that no node had gave "i/o timeout" and exit status 1 instead of `ErrLagging` and 3.
- **Rejected:** extending the deadline by those waits, which would break the bound that `Timeout` gives.
- **Cost:** a reader can leave a node that would have had the offset within its 3 s, and asks the next.
- **Still open:** a `Timeout` below 3 s, plus a second for each further node. The request would have to tell the node how long to wait.
- **Test:** `client.TestLaggingNodeLeavesTimeForTheOthersToServeMinOffset`, `client.TestMinOffsetThatNoNodeHasIsLaggingAtTheTimeout`, and the marked `client.TestShortTimeoutReachesTheNodeThatHasMinOffset`.
