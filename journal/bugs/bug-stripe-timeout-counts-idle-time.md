# A healthy striped link timed out

**Found by** CI, in one run with the race detector.

**Symptom.** `TestLinkThatOneConnectionCannotCarryIsStripedAndStaysInOrder` saw a standby attach twice. CI kept no log of the cause. With the test process stopped at random for up to 4 s,
4 of 12 runs failed in that way, each with "stripe N has delivered no piece for 3s". Nothing is lost, but a synchronous standby's commits wait for the new link.

**Cause.** The reader of the stripes had one timer of 3 s, and looked at whether a piece was due only when it started and when it fired.
A read starts while the last frame still counts as due. If the link was then idle, and the next frame was announced just before the timer fired, both samples said "due".
The timer also counted a pause of the process itself, which the link's own timeout leaves out.

**Fix.** The timeout is counted in steps of 100 ms, and starts again at each step at which nothing is due. A pause of any length is one step. With the same stops, 12 of 12 runs passed.

**Failed attempts.** Six copies of the test on two cores, without stops, did not show it.

**Cost.** A connection that has used its stripes wakes ten times a second while they are idle.

**Test.** `transport.TestStripeTimeoutCountsFromTheAnnouncementOfAFrame`. No test of the project pauses the process.
