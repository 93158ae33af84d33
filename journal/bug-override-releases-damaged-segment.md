# An override releases a damaged segment that is not archived (open)

**Found by:** the simulator, in 1 of 8,000 seeds with an archive.

**Symptom:** A standby's copy of an unarchived segment had a flipped bit, and the primary, which had an intact copy, was lost. An override appointed the standby,
which released the segment, with its intact records.

**Cause:** The archive's hold covers the log that is owed, or that a holder is known to have. A damaged segment is no copy, and the override drops the ledger with the accounts of the
stopped members. So the hold began after that segment.

**Why it is open:** It was found too late to test a change of retention, and no fix was tried. The hold would have to cover a damaged segment while a member that may have it has not reported.

**Test:** `sim.TestOverrideKeepsADamagedSegmentThatIsNotArchived` is marked.
