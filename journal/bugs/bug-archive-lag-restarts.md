# The archive's lag fell without an upload

- **Found by:** a model tester of the operator's tools.
- **Symptom:** while uploads failed, the lag went back to almost 0 when the oldest segment was finished.
- **Cause:** a finished segment had the age of its last record.
- **Fix:** the primary remembers when each unarchived segment got its first record.
- **Cost:** a segment of an earlier term still has the age of its last record.
- **Test:** `archiver.TestLagIsTheAgeOfTheFirstRecordOfAFinishedSegment`.
