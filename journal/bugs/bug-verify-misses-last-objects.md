# `verify` called an archive intact whose last objects were deleted

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `verify` exited with 0 if the nodes had released all records of an idle log, or if there was no primary. In the first case `archive.complete` was true as well.
- **Cause:** the loss of the last objects leaves no hole, so `verify` compares the archive's end with the extent. The uploader took the log before its first finished segment for missing, and nothing if it had none.
  And only the primary was asked for the extent.
- **Fix:** without a finished segment, the log before the uploader's own is missing. Without a primary, `verify` uses the extents that the nodes last heard of.
- **Failed attempts:** none.
- **Cost:** if there is no primary and every reachable node has restarted since, `verify` exits with 4.
- **Test:** `archive.TestLastObjectsAreMissingIfTheUploaderHasNoFinishedSegment`, `admin.TestVerifyWithoutAPrimaryExpectsTheEndThatTheNodesKnow`.
