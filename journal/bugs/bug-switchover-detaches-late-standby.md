# A switchover made a running standby detach its log

- **Found by:** a model reviewer of the simulator's checks.
- **Symptom:** under 1 of 100 seeds, `sim.TestAbsentStandbyPinsNothingAndReturnsFromTheArchive` counted a second detached log, and the test had been changed to allow that. The former primary took 400 ms to truncate its tail, and then had to restart at the newest checkpoint.
- **Cause:** a new primary left the hold of every standby that had not attached yet to the archive, like that of an absent one.
- **Fix:** after a switchover, the nodes keep a hold that the new primary still has until that standby has caught up, for at most 3 s. The test has its exact count again, and passes under 150 of 150 seeds.
- **Cost:** if a standby dies during a switchover and a disk has room for under 3 s of log, writes are refused for that long, as they are without an archive. A failover does not wait.
- **Test:** that one, and `sim.TestSwitchoverLeavesNoHoldOfALateStandbyToTheArchive`.
