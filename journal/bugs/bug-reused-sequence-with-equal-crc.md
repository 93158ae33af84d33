# A reused sequence was saved for records that end with their CRC32C

**Found by.** A model tester that checked a record of clients' requests.

**Symptom.** Each of 20 second records of a sequence got 200, and none was stored.

**Cause.** All such records of one length have the same CRC32C.

**Fix.** The table of producers keeps half of the payload's XXH64 instead.

**Cost.** The primary hashes each append that has no unresolved predecessor.

**Test.** `TestReusedSequenceIsRefusedForRecordsThatEndWithTheirCRC`
