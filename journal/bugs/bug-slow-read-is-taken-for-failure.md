# A read failed because it was slow

**Found by** model testers of the clients and of history.

**Symptom.** Readers timed out on a healthy node whose disk was limited, and a search by time in a slow archive never finished.

**Cause.** The node was silent while it queued or searched. The client left after 1 to 1.5 s, and lost its position in the queue.

**Fix.** A node sends keepalives between frames to a client or member that asks for them, and `Timeout` does not interrupt such a node. They stop when one disk operation takes 3 s, so a reader still leaves a hung disk.

**Failed attempt.** At first the deadline ran on during keepalives. A model tester showed that a node which then refused left no time to ask another. In the first round, that time now extends the deadline.

**Cost.** A reader leaves a hung disk after about 4.5 s instead of 1.5 s. A read that no node can serve fails later than its timeout, by the time for which each node works on it once.

**Test.** `reads.TestQueuedReadGetsKeepalivesAndThenItsRecord`, `reads.TestOnlyAHungDiskStopsKeepalives`, `client.TestKeepalivesSuspendTheTimeoutsOfARead`, `client.TestNodeThatFailsAfterKeepalivesLeavesTimeForTheNext`
