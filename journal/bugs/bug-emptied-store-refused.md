# A restarted node took an emptied store for the wrong one

- **Found by:** a model reading the documents.
- **Symptom:** if every node restarted after the store had lost all objects, nothing was archived again.
- **Cause:** only memory had the store's fingerprint: its endpoint, or the directory's device and inode.
- **Fix:** `node.json` has it too.
- **Cost:** a new directory or device still cannot be told from an unmounted volume, and needs the operator.
- **Test:** `archive.TestEmptiedStoreIsRefilledAfterARestart`.
