# Consumers of an empty log could fill a disk

- **Found by:** the list of known bugs.
- **Symptom:** resets grew a log without records without bound. A consumer that was created before a database was attached held all its WAL.
- **Cause:** the first segment cannot end without a record, and a log with only consumers counted as empty for a receiver.
- **Fix:** until its first record, a log refuses creations and resets beyond 1 MiB and 1 KiB for each consumer. A log with a consumer refuses a receiver, and one that a receiver has claimed refuses a consumer. Ending the first segment early was rejected: the archive cannot list a segment that ends at offset 0.
- **Cost:** such a consumer must be deleted before the attachment. One that exists beside WAL already still holds it.
- **Test:** `replication.TestResetsCannotGrowALogWithoutRecords`, `replication.TestLogNeverHasBothWALAndAConsumer`.
