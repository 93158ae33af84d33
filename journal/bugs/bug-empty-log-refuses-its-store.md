# A log without segments refused its store after a loss of documents

**Found by.** The simulator with several logs. Its fault was first changed to spare such logs, which an independent model tester reverted: with one log it had spared only a store that would be empty.

**Symptom.** The store lost its documents just after a new log had agreed on its archive. No node had a fingerprint for that ID, so all reported "the store is not the cluster's archive" indefinitely, while the other logs used it.

**Cause.** Only the log's own objects could prove the store. Another log's objects are no proof, since that log may have agreed on another machine's directory at the same path.

**Fix.** A log proposes the ID that `default`'s identity or proposal has in that store, and writes that proposal if there is neither. A log that restores its own identity restores the proposal too.
A document with the agreed ID is proof, whichever log wrote it, and another machine's directory has another ID.

**Left.** A log that agrees on a new ID in the seconds between a loss and its repair shares that with no other. A second loss before any node has stored its fingerprint leaves it waiting, with `archive_no_access`.

**Tests.** `archive.TestLogWithoutObjectsRecognizesItsStoreByAnotherLog`, and `sim.TestNewLogUsesTheStoreAfterALossOfItsDocuments`.
