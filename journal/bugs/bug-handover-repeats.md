# Every new primary repeated a finished handover

- **Found by:** a model reviewer.
- **Symptom:** a member whose window had once been shortened released no log after each failover, until the others had read their copies again.
- **Cause:** the configuration said that the window had been shortened, but not which log that concerned.
- **Fix:** it also records where the log ended then. Once the member has released that log, nothing is left to verify.
- **Cost:** none.
- **Test:** `sim.TestFinishedHandoverIsNotRepeatedInALaterTerm`.
