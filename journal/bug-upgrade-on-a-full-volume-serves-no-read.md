# A node that is upgraded on a full volume serves no read (open)

**Found by** a model tester of the storage layer.

**Symptom.** A directory of 12a52cf4b6b3 or 9caaa5da337e was upgraded while its volume had no free byte. In some runs the node logged `cannot store the configuration`, and served no read. With space freed before the read, every record was there.

**Cause.** Not traced. Those releases have no `log/ballast`, so the node probably has nothing to give up for `node.json`.

**Fix.** None was tried.

**Test.** None.
