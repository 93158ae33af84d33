# A reused sequence was acknowledged, and its records were dropped

**Found by** a model tester who checked a record of clients' requests.

**Symptom.** An HTTP append with a stored producer and sequence but another body got 200 and the first append's offset.

**Cause.** Deduplication compared only the sequence.

**Fix.** The table keeps the CRC32C of each producer's last payload, which is the only one that HTTP can retry. Another checksum or another expected offset is refused as `checksum_mismatch`. A checkpoint stores the checksum as an append of sequence 0, which earlier releases accept, so the format's version stays and a rolling upgrade works.

**Cost.** 6 bytes for each producer in a checkpoint, and a checksum for each replayed entry. Not detected: a body with the same CRC32C, and reuse of a sequence whose entry an earlier release checkpointed.

**Test.** `httpapi.TestReusedSequenceIsRefusedOnEveryPrimary`, `dedup.TestRetryIsRecognizedInACheckpointWithoutChecksums`
