# A trim called an acknowledged offset unsaved

- **Found by:** a model tester of clients and consumers.
- **Symptom:** the nodes were killed just after an append. A trim up to that record was refused for good as "beyond the saved offset".
- **Cause:** the witness took its lower bound for the saved offset.
- **Fix:** it refuses only if the log of a running process of the commit set ends before the offset. Otherwise the trim is unavailable, and clients repeat it.
- **Cost:** a trim that is really beyond the end waits for its timeout while the log has no such process.
- **Test:** `witness.TestTrimIsRefusedOnlyByAProcessWithEverySavedRecord`.
