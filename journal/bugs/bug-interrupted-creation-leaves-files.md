# An interrupted creation or deletion left files for good

**Found by.** The simulator with several logs, in 19 of 700 seeds.

**Symptom.** A node kept a directory with `hint.tmp`, or with a deletion marker, of a log that was deleted or moved away.

**Cause.** The start skipped such a directory: the first after a crash during the creation, the second if the disk was too full to finish the deletion. The host then knew no such log, and acknowledged its tombstone.

**Fix.** The store remembers these directories, and its maintenance removes them.

**Tests.** `wal.TestInterruptedCreationLeavesNoFiles`, and the simulator's check of deletion.
