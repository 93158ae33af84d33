# `verify` called a truncated archive intact before an uploader had reported

- **Found by:** a model tester of the operator's tools.
- **Symptom:** all nodes restarted while the store was full and its last objects were deleted. `verify` exited with 0, although no node had those records.
- **Cause:** `verify` compares the archive's end with the primary's extent. It took a missing extent for an empty one, and a partial one omits missing objects.
- **Fix:** with either, the archive must reach the start of some readable node's log. Otherwise `verify` exits with 4, since the log between them may also have been given up.
- **Rejected:** exit status 4 whenever the extent is unknown. An intact archive would then fail for a while after each restart of all nodes.
- **Cost:** until the first listing ends, `verify` can exit with 4 for a new archive, or for one that ends in a gap.
- **Test:** `admin.TestVerifyBeforeACompleteListingExpectsTheLogThatTheNodesReleased`.
