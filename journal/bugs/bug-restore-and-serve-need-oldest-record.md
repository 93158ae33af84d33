# After a site's loss, no backup restored and no replica connected, for lack of WAL that nobody needed

- **Found by:** a model tester of the PostgreSQL connector.
- **Symptom:** the surviving standby was current, and still copied its history. `postgres serve` refused every connection, and `postgres restore` failed with "reaches no holder of offset 0", also after the override.
- **Cause:** every view of the WAL began by reading the log's first retained record. An earlier fix had reached only the receiver and the fence, which ask the primary where its own log starts.
- **Fix:** a read can ask to start at the node's own records, and every view does. A search extends the view when it needs earlier WAL, as it already did for the archive. `RetainedOffset` keeps the log's start for those who count from there.
- **Rejected:** a refusal that names the end of the unavailable range. The client retries while any other node is silent, so it would not arrive after a site's loss. A short timeout on the first read would make the result depend on the link.
- **Cost:** a search for earlier WAL on such a node takes two more reads. A node of 0.4.0 ignores the field, and behaves as before.
- **Test:** `logview.TestViewNeedsAHolderOnlyForTheWALThatItsSourceLacks`, `reads.TestReadThatPrefersStoredLogNeedsNoHolder`.
