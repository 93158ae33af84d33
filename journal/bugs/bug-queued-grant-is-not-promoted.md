# Commits waited for a grant that was queued in a lower class

**Found by:** the simulator, in one seed.

**Symptom:** On a full interface, the kill of a synchronous standby paused writes for 218 ms.

**Cause:** [The rest of a frame follows its link's class](bug-commits-wait-behind-a-paced-frame.md), but only from the next request. The one that was already queued kept
its class, behind the other standbys, also when commits had begun to wait for the link. So did a warm candidate's request for its next frame.

**Fix:** A request carries its link's `Priority`. When that rises, the host promotes the queued request, and grants it at once if commits wait for it.

**Failed attempts:** None.

**Cost:** None.

**Test:** `TestCommitsDoNotWaitForTheGrantsOfAStartedFrame` now allows 1 ms, and not the wait for one more grant. `traffic.TestQueuedRequestFollowsThePriorityOfItsLink`.

## Checkpoints

A checkpoint of a full producer table has 2 MB, and once delayed commits by a copy for every standby ([scale](../scale.md)). Grants now pace all copies but the commit set's.
At 1 Gbit/s the longest wait was 47 to 65 ms with three async standbys, and 61 to 65 ms with nine. `TestCheckpointDelaysCommitsOnlyByTheCopiesOfTheCommitSet` keeps it so.
