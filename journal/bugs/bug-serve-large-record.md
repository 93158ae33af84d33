# A large WAL record stalled `postgres serve`

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A record of 90 MB took 94 s. Beyond 32 MiB, its incomplete start was sent, on which a replica can wait for hours after a failover.

**Cause.** Each chunk caused a scan of all withheld pages, and each page one of the rest of the record. The buffer was the only way to withhold.

**Fix.** Only the new chunk is scanned. Beyond the buffer, the decoder reads on to the end of the record, and then reads that part again.

**Cost.** The part beyond 32 MiB is read twice.

**Test.** `TestDecoderWithholdsARecordThatExceedsItsBuffer`
