# A failover could empty the log of a member of the commit set

**Found by.** Seed 27400974 of `TestRandomFaultsWithAnArchive`, one of 4,000.

**Symptom.** A deposed primary truncated its unsaved tail. Its log then ended at position 0, while that process was still in the commit set. Had the witnesses appointed it before it caught up, it would have used saved offsets again. No run showed that step.

**Cause.** The primary had begun a segment whose checkpoint was durable, but not saved. All earlier log had left a short window, and it released that log, up to the saved position. The truncation then removed the only segment.

**Fix.** A node releases log only before its last saved byte, so the segment of the last saved batch stays until the next checkpoint is saved. That delays a release by one commit.

**Rejected.** A log that is empty at a position other than 0. It would keep the end, but not the checkpoint with the producers, so a retry could be stored twice.

**Test.** The seed's stored plan, which failed without the fix.
