# A store that refused writes hid a deleted object

- **Found by:** a model tester of the operator's tools.
- **Symptom:** an object was deleted while the store was full and every node had restarted, or while it was read-only and the primary had changed. The nodes released the last copy of its segment.
- **Cause:** until an uploader of its term reports an extent, the primary counts on the ledger's account. An uploader whose pass failed reported one only if an expiry was due, or if it had an earlier extent to compare with.
  And the first pass of a term ended before its listing if the write of the term history failed for any reason but a full store.
- **Fix:** the audit goes on after any failed write of a document. An uploader that has finished an audit reports its first extent even if the pass fails.
- **Failed attempts:** none. The fix makes [an unrecorded gap](bug-unrecorded-gap.md) visible as missing log.
- **Cost:** after a restart of every node, an archive of more than 8,000 objects stays partly listed while writes fail, since each uploader gets one pass. A node with a longer window then keeps its unlisted log until writes succeed. That was already so in a full store with `archive_age`.
- **Test:** `archive.TestFirstUploaderOfATermReportsADeletedObjectWhileWritesFail`, `archive.TestUploaderThatCannotListReportsNoExtent`, `sim.TestDeletedObjectIsHeldInAFullStoreAfterARestartOfEveryNode`.
