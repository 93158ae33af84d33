# A `max_record_bytes` below 128 KiB stopped every COMMIT

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** After the first large write, the log refused the same record forever.

**Cause.** The receiver stored each of the walsender's messages as one record.

**Fix.** It splits WAL between pages to the current limit. A limit below one page is refused, by `policy set` and at the attach.

**Cost.** None.

**Test.** `TestPostgresReceiverSplitsWALToTheRecordLimit`
