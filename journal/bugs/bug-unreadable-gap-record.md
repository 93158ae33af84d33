# An unreadable gap record was a permanent loss

- **Found by:** a model tester of the operator's tools.
- **Symptom:** with a cold or damaged record of a gap, `verify` and reads failed for log that had been given up, even after `archive release`.
- **Cause:** the record was written again under the same key, and the existing object counted as success.
- **Fix:** an existing record counts only if it can be read. Otherwise a copy is stored under the next key.
- **Cost:** an uploader that never read the record still needs `archive release`.
- **Test:** `archive.TestUnreadableGapRecordIsStoredAgain`.
