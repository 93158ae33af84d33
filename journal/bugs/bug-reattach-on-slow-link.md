# The receiver never resumed a bulk load over a slow link

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** After a switchover of the log, at 24 Mbit/s, no `COMMIT` returned.

**Cause.** The comparison of WAL sent no status updates, so `wal_sender_timeout` ended it. Its bound counted only records that start in a window. The stream's timeout covered a whole message.

**Fix.** The comparison sends updates without a position, and is bounded by the bytes compared. Both timeouts measure the lack of progress.

**Cost.** None.

**Test.** `TestPostgresReceiverResumesABulkLoadOverASlowLink`
