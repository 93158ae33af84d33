# A truncation during an outage of reads zeroed saved log

**Found by.** A model tester's reading, then a unit test.

**Symptom.** A standby truncated its unsaved tail while every read failed. The call succeeded, and the kept bytes of the last block were zeros.

**Cause.** The writer reads the last partial block and writes it back. An unreadable block reads as zeros.

**Fix.** If that read fails, the writer first checks that the disk can read a new block. Otherwise the truncation fails, and the next recovery finds the files unchanged.

**Cost.** None while reads work.

**Test.** `TestTruncationOnADiskThatFailsEveryReadErasesNoKeptByte`.
