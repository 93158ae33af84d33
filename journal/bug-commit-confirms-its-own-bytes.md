# A large commit inflated the measured capacity

**Found by:** the simulator, in a new scenario with checkpoints of 2 MB.

**Symptom:** After a checkpoint, the scheduler took an interface of 125 MB/s for one of 168 MB/s, and the lower classes added 31 ms to the queue.

**Cause:** Charges within 100 µs were merged under the time of the first. If a small one came just before a commit, the commit's acknowledgement confirmed all its own copies, although only one had passed.

**Fix:** A merged charge has the time of its last part.

**Failed attempts:** None.

**Cost:** None.

**Test:** `traffic.TestCommitConfirmsNoBytesThatEnteredAfterItBegan`, and `TestCheckpointDelaysCommitsOnlyByTheCopiesOfTheCommitSet`.
