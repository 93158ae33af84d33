# A removal or a trim exited with 0 before it was in effect

**Found by:** a model that compared the documents with the code.

**Symptom:** Without a primary, `standby remove` and `trim` printed `Pending` after 15 s and exited with 0, although the guarantees say that the hold is gone when the command succeeds.

**Cause:** A committed change that no primary had adopted counted as success unless `--wait` was given.

**Fix:** Every wait that ends early exits with 4.

**Cost:** A script that retires a node during an outage of the primary sees 4, and repeats the command.

**Test:** `TestChangeThatNoPrimaryHasAdoptedIsNotASuccess`.
