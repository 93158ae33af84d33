# Commits waited behind a frame of the lowest standby class

**Found by:** the simulator, under about 1 seed in 100.

**Symptom:** On a full interface, the kill of a synchronous standby paused writes for 212 to 864 ms. In a traced run, a frame of 38 KB took 135 ms to reach the replacement, while other async standbys received megabytes.

**Cause:** A batch can exceed its grant, and the rest was always sent in `ClassStandby`. The candidate lost its priority in the middle of each such frame, and once it had entered the wait set, commits queued behind that frame.

**Fix:** The rest of a frame follows its link's current class, and needs no further grant once commits wait for the link. Over 300 seeds the longest wait is 183 ms, most of it round trips between sites.

**Failed attempts:** The first guess was that the primary chose a replacement that lagged. The trace showed that it chose the right one.

**Cost:** None.

**Test:** `TestCommitsDoNotWaitForTheGrantsOfAStartedFrame`, `TestRestOfAFrameFollowsThePriorityOfItsLink`, and `TestFullInterfaceLeavesACandidateForTheCommitSet`, which first showed it.
