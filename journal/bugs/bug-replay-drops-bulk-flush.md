# Recovery erased an intact bulk flush after damage that the journal repaired

**Found by** a model tester that tried to break [flush marks](bug-damage-before-later-flush.md).

**Symptom.** Small appends, one of 2 MB, a kill, and a flipped bit in the segment's copy of a small one lost the large one on that node.

**Cause.** One flush had stored them all, so the scan ended at the damage. All later bytes were erased before the journal restored the small appends.

**Fix.** If the segment has a valid batch that continues the journal's log, recovery first copies that log into the segment, and scans it again.

**Cost.** None.

**Test.** `TestJournalRepairsDamageBeforeABulkFlush`.
