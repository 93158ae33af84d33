# A window change stops a standby's release of log while another needs a resync (open)

**Found by:** the simulator, in 1 of 38,000 seeds.

**Symptom:** One member needed a resync, and the policy's window changed from an age to a size. A standby with a longer window of its own then released no more log,
under the next primary too, and `status` charged no holder with it.

**Cause:** The new baseline was proposed before that standby had confirmed the epoch. So `Baseline.Absent` included the start of its oldest segment, which was outside every window,
and which no confirmed member had. `findKept` keeps all absent log that a member without a hold lacks, since its loss would leave no trace, even if no window covers it.
Log is released from the start only, and no later baseline is due, because the owed log does not overlap that range.

**Why it is open:** It was found too late to test a change of what the nodes release. Limiting that rule to the member's windows, with `a.Windows.Select(a.Missing)`,
ends the failure of the test below. That change has had no sweep, and a mistake in it would delete log.

**Test:** `sim.TestWindowChangeKeepsNoLogForAMemberThatNeedsAResync` is marked. The log is released once that member is removed.
