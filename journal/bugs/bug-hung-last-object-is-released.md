# The nodes released the last archived segment while its object hung

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after a restart, reads of the last object got no answer. The nodes released its segment in the 30 s that the uploader needed to call it unreadable.
- **Cause:** a new uploader reports nothing until it has read that object. Meanwhile the primary relied on the stored ledger, which counted the object as a copy.
- **Fix:** until that report, the archive's hold also covers the last segment of its account in the ledger.
- **Failed attempt:** a [timeout for each read](bug-hung-object-taken-for-outage.md) let the uploads resume, but too late for that segment.
- **Cost:** one more segment on each node until the first report. Any other object still counts as a copy until a read of it has failed.
- **Test:** `archiver.TestLastArchivedSegmentIsKeptUntilTheUploaderHasReadIt`.
