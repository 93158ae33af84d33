# A drain waited for the next periodic plan

**Found by.** An independent model tester, by reading.

**Symptom.** After SIGTERM, the primary of a log that only grows handed over after 1.9 s instead of 1.2 s in the simulator.

**Cause.** The offer of a switchover and the answer to a draining standby are part of the maintenance, which such a log runs once a second. A drain was none of its inputs.

**Fix.** A log is not steady while its primary, or a standby that writes wait for, is draining.

**Tests.** `sim.TestDrainOfALogThatOnlyGrowsWaitsForNoPeriodicPlan`.
