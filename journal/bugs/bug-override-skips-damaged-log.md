# One flipped bit made an override give up intact records

- **Found by:** a model tester of faults in the environment.
- **Symptom:** `failover --allow-data-loss` refused the only survivor, or appointed a lagging one, because of one damaged batch in an old segment.
- **Cause:** every appointment passed over a damaged log. That is right only where another log has every saved record.
- **Fix:** this override compares damaged logs too, and prefers an undamaged one among equals. The appointee repairs from its standbys. If none has the batch,
  a standby that ends before it starts again after that segment, since it could otherwise never become synchronous.
  A primary needs an intact last segment and exact terms. If no other node can repair those, the log counts only up to the damage, and the appointee quarantines the rest.
- **Cost:** intact records after such damage are given up. To keep them, the deduplication table would have to be rebuilt across a hole. The plan counts them as lost.
- **Test:** `fault.TestOverrideKeepsTheIntactRecordsOfADamagedLog`, `sim.TestOverrideAppointsNoLogWithUncertainTerms`.
