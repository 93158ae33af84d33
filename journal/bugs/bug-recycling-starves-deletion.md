# Recycling could starve the deletion of released segments

**Found by** reading, after `TestRemovalOfDeadStandbyFreesLogAlthoughThePrimaryDies` failed once under the race detector, with flushes of 206 ms.

**Symptom.** After 90 s under load, a primary that reported 632 KiB of log occupied 15 MiB. The failure did not recur in two runs, and its files were not kept,
so the cause below fits it but is not proven. The other files cannot explain it: `metadata` grows by at most 1 MiB here, and `doublewrite` to about 512 KiB.
The disk's scheduler delays a step of `Maintain` by at most 150 ms. That failure was later traced to [another cause](bug-standby-stores-small-segments-slowly.md).

**Cause.** `reclaimFiles` deleted a file only while the spares were complete. If the writer takes each spare before the next one is ready, as it may when a rename is as slow
as a flush, every released file is recycled. That is never faster than the writer releases them, so their number never falls.

**Fix.** One step recycles at most as many files as there may be spares, and deletes the next ones.

**Cost.** If the writer takes a spare during a step, the step may delete a file that it could have recycled.

**Test.** `wal.TestReleasedFilesAreDeletedWhileTheWriterTakesEachSpare`
