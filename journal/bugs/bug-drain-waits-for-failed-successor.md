# A draining primary waited for a successor that had failed

- **Found by:** an independent model tester, in the simulator.
- **Symptom:** if the successor died or filled its disk during the second of notice, the stop took the whole `--drain-timeout` and ended in a failover, although other standbys were fit.
- **Cause:** only the timeout of a switchover, 30 s, canceled the request. A drain has 25 s.
- **Fix:** a draining primary cancels a switchover whose target is silent, impaired or full, if another standby can take over.
- **Cost:** two more epochs in that case.
- **Test:** `sim.TestDrainingPrimaryReplacesASuccessorThatFails`.
