# The plan of an override named offsets as missing that it kept

- **Found by:** a model tester of the witnesses' fixes.
- **Symptom:** the plan said that no reachable node had offsets which the appointee then served.
- **Cause:** it counted copies as a removal does, and so left out a log that is damaged or precedes an earlier override, even the appointee's.
- **Fix:** the appointee's intact segments count as kept, and its damaged ones are named as such.
- **Test:** `admin.TestOverrideCountsTheIntactSegmentsOfItsAppointee`, `admin.TestOverrideCallsNoDamagedSegmentMissing`.
