# A failed read of the primary's log accepted any standby's log as a prefix

- **Found by:** a model's reading of `mayBePrefix`; reproduced in a unit test, with EMFILE.
- **Symptom:** a log with another checksum at its end passed the comparison that precedes an attachment.
- **Cause:** every error but `ErrOutOfRange` counted as "released or damaged".
- **Fix:** only those two errors skip the comparison. After any other, the primary closes the link and dials again. It does not call the log foreign, since the standby would quarantine it.
- **Cost:** none while the primary can read its log, which it must to ship it.
- **Test:** `replication.TestFailedReadDoesNotPassAForeignLogForAPrefix`.
