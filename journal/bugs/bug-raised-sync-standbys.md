# A raised `sync_standbys` was not enforced

- **Found by:** a model tester of membership changes.
- **Symptom:** `policy set sync_standbys 2` succeeded while the further standby lagged, and appends were acknowledged with two copies for good.
- **Cause:** the primary kept its smaller commit set while too few standbys were current, and compared that set with nothing.
- **Fix:** it refuses writes, and saves none in flight, until they wait for that many standbys. A lagging standby is then a candidate. The command waits for the new set.
- **Cost:** writes pause while the further standby catches up. The plan says so.
- **Test:** `sim.TestRaisedSyncStandbysSavesNothingWithFewerCopies`.
