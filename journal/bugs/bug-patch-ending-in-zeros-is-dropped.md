# A restart cut off a last flush that ended in zeros

**Found by:** the simulator, in 1 of 38,000 seeds.

**Symptom:** A primary with `sync_standbys = 0` was killed on a full disk. Its next start recovered the whole log, and crashed. The start after that lacked the last saved batch.

**Cause:** The first start replayed the journal into the doublewrite file, and stored its fence. The copy of that patch to the segment got `ENOSPC` at a block boundary, and the
patch's remaining 6 bytes were zeros. `recoverDoublewrite` compares the patch with a read that pads the file with zeros, so it found them equal and did not make the patch pending.
The scan stops at the end of the file, and so took the last batch for an unfinished write. A power cut that keeps the overwritten block but not the file's new size should do the same; that was not reproduced.

**Fix:** The patch is also pending if the segment's file ends before it does. That costs one more `open` at a start.

**Test:** `wal.TestPatchThatEndsInZerosSurvivesAFullVolume`.
