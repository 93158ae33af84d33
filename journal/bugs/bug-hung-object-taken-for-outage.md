# An object whose reads hung was never stored again

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `verify` blamed the whole store, and the nodes released that log. If it was the last object, no uploader got past it.
- **Cause:** the timeouts of `verify` and of the uploader ended the whole task before the read could be told from an outage.
- **Fix:** a node gives each read of a segment 15 s without progress, and takes that for a refusal, like a server error.
- **Cost:** a read that stalls once for 15 s fails as `unavailable`, and is not retried on that node. The diagnosis takes 30 s, during which the nodes [keep its log](bug-stalled-object-counts-as-a-copy.md).
- **Test:** `archive.TestObjectWhoseReadsHangIsNamedAndStoredAgain`.
