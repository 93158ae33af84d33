# A node that could not upload a lost object kept all later log

- **Found by:** a model tester of history.
- **Symptom:** the only node with the segment of a lost object had no access to the store. The hole stayed, and that node released nothing after it.
- **Cause:** an uploader stored only log that it had for its own windows. And the same node could be asked to verify the archive, because it had once read it.
- **Fix:** the primary has the uploader copy such log, four segments at a time, and it is released again after the upload. A node that has lost its access is not asked to verify.
- **Cost:** that log crosses the network twice.
- **Test:** `sim.TestUploaderFillsAHoleFromANodeWithoutAccess`.
