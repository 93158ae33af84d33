# `status` did not name the full disk of an appointee

- **Found by:** a model developer, from reading.
- **Symptom:** an appointee without space for a quarantine retries and does not start its term. `status` said only that it "does not lead it yet".
- **Cause:** `disk_full` was reported for standbys and for a primary that leads, and the appointee is neither.
- **Fix:** `status` and `check` report `disk_full` for it too, beside `no_primary`. An appointee whose discard has lacked space reports no free bytes until it leads.
- **Failed attempts:** relying on the measured free space. A model tester showed that a quarantine can need more than `reserve_bytes`, so it failed with space above the reserve.
- **Cost:** none.
- **Test:** `admin.TestFullDiskOfAnAppointeeThatDoesNotLeadYetDrawsAFinding` and `replication.TestAppointeeWhoseDiscardLacksSpaceReportsNoFreeBytes`.
