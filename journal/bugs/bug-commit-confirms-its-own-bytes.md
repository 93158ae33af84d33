# A large commit inflated the measured capacity

**Found by:** the simulator, in a new scenario with checkpoints of 2 MB.

**Symptom:** After a checkpoint, the scheduler took an interface of 125 MB/s for one of 168 MB/s, and the lower classes added 31 ms to the queue.

**Cause:** Charges within 100 µs were merged under the time of the first. If a small one came just before a commit, the commit's acknowledgement confirmed all its own copies, although only one had passed.

**Fix:** A merged charge has the time of its last part.

**Failed attempts:** None.

**Cost:** None.

**Test:** `traffic.TestCommitConfirmsNoBytesThatEnteredAfterItBegan`, and `TestCheckpointDelaysCommitsOnlyByTheCopiesOfTheCommitSet`.

## A signal that reaches the scheduler late

**Found by:** the simulator, in 1 of 40 further seeds of that scenario.

**Symptom:** The capacity rose to 161 MB/s, the predicted queue vanished, and the lower classes added 40 ms.

**Cause:** A signal carried the age of its commit when the acknowledgement was handled, and the scheduler subtracted that from its own, later time.
A delay of 29 µs moved the start past the charge of the checkpoint, which the acknowledgement of the frame before it then confirmed.

**Fix:** A signal carries the time of the start. It has no known cost.

**Test:** `traffic.TestSignalThatArrivesLateConfirmsNoBytesOfItsOwnCommit`.
