# One flipped bit made an override give up intact records

- **Found by:** a model tester of faults in the environment.
- **Symptom:** `failover --allow-data-loss` refused the only survivor, or appointed a lagging one, because of one damaged batch in an old segment.
- **Cause:** every appointment passed over a damaged log. That is right only where another log has every saved record.
- **Fix:** this override compares damaged logs too, and prefers an undamaged one among equals. The appointee repairs from its standbys. If none has the batch,
  a standby that ends before it starts again after that segment, since it could otherwise never become synchronous.
- **Still open:** a primary rebuilds its deduplication table from its last segment, so a log with damage there is appointed only if another node has that range.
  To appoint it otherwise, it would have to be cut at the damage first. So would a log in which damage hides the start of a term (`sim.TestOverrideAppointsNoLogWithUncertainTerms`).
- **Test:** `fault.TestOverrideKeepsTheIntactRecordsOfADamagedLog`; for the open case, `fault.TestOverrideKeepsTheIntactRecordsBeforeDamageInTheLastSegment`.
