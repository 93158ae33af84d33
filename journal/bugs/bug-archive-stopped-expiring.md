# The archive stopped expiring

- **Found by:** model testers of history and of the environment.
- **Symptom:** nothing expired in a full store, on an idle log, or after the primary's clock had been ahead.
- **Cause:** expiry followed a successful upload and a written record, took the store's time from the last upload, and stopped at the first segment with a recent time.
- **Fix:** expiry also runs in a full store, and there deletes before it records. The store's time comes from the `Date` header, or from touching the directory. A segment is no newer than its object, or than any later segment.
- **Cost:** one request for each pass. Until a full store takes the record, expired log is `unavailable` instead of `released`.
- **Test:** `archive.TestFullStoreExpiresAndResumes`, `TestIdleLogExpires`, `TestSegmentsFromAClockThatWasAheadExpire`.
