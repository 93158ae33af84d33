# A cluster from old images archives beside a later branch (open)

- **Found by:** a model tester of the fix for a reinstalled cluster.
- **Symptom:** images of a running cluster were restored after the original had switched over. `check` and `verify` passed, and a restore gave 300 of 1,000 records, 200 of them the original's.
- **Cause:** the former objects are off the copy's branch, so no checksum is compared. `storeBranch` finds the newer branch document and adds its own, and readers without the cluster follow the newest.
- **Fix to try:** a stale uploader rightly sees a later term, so only the primary can refuse. The uploader must report the store's newest branch, which needs a gate.
- **Test:** `archive.TestUploaderRefusesAStoreWithALaterBranch`, marked.
