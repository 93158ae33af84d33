# A window change stopped a standby's release of log while another needed a resync

**Found by:** the simulator, in 1 of 38,000 seeds.

**Symptom:** One member needed a resync, and the policy's window changed from an age to a size. A standby with a longer window of its own then released no more log,
under the next primary too, and `status` charged no holder with it.

**Cause:** The new baseline was proposed before that standby had confirmed the epoch. So `Baseline.Absent` included the start of its oldest segment, which was outside every window,
and which no confirmed member had. `findKept` kept all absent log that a member which needs a resync lacks, because its loss would not be recorded, even if no window covered it.
Log is released from the start only, and no later baseline was due, because the owed log did not overlap that range.

**Fix:** That rule applies only to the member's windows. The rest of what it lacks is its dropped hold, which the nodes already release if the baseline does not call it absent.
Another holder's window keeps that log by its own claim. Absent log inside a window makes a new baseline due once a confirmed holder has it, so that wait ends.

**Cost:** None.

**Test:** `sim.TestWindowChangeKeepsNoLogForAMemberThatNeedsAResync`. `retention.TestDecideAgreesWithTheRulesForEachPosition` checks that the log inside the windows is still kept.
