# A forced term forgot the saved offset

- **Found by:** a model tester of the fixes to appointments.
- **Symptom:** an override's appointee was killed at once, and returned with an empty disk. The witnesses then appointed another log by themselves, cut at its damage, and 300 saved records were lost.
- **Cause:** a forced term reset the recorded saved offset to 0 until the new primary reported one, so any log passed for complete.
- **Fix:** the offset is only lowered to the end of the appointed log.
- **Cost:** an async appointee that dies before it has flushed that log needs the override again.
- **Test:** `witness.TestOverrideKeepsTheSavedOffsetUpToTheEndOfItsAppointee`.
