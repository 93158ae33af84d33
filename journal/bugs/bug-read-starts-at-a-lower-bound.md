# A read without a start began inside the log before a gap

**Found by.** The simulator's seed 40, after a change of the ticks' timing.

**Symptom.** A member with a window of an hour had offsets 0 to 248, then came log that no holder had, and then log that only a stopped member might have.
A read without a start began at offset 208, and so silently skipped records that the member had.

**Cause.** Such a read begins after the last absent range. The stopped member had attached with an empty log, so the offset at the end
of that range was only a lower bound, 208, and lower than the offset at its start. Only a range with equal offsets was taken to have no record.

**Fix.** Absent log is a gap only if its offsets prove that it has a record. Otherwise the read begins before it, and gets an error if it meets missing records.

**Tests.** `history.TestCatalogCallsReleasedOnlyWhatNobodyClaims`, and the stored plan `TestSeeds-40`.
