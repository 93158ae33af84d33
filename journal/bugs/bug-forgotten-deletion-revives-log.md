# A node's old disk halted the witnesses and revived a log, 10,000 deletions later

**Found by** a model tester (`old-disk-revives-a-log-after-10000-deletions`).

**Cause.** Any log that the witnesses had neither as a record nor as a deletion counted as a lost creation.

**Fix.** Once deletions may have been evicted, a poll alone halts nothing for such a log. Every rollback of the witnesses starts a survey, whose entries now have the time of creation.
A log that is older than the median remembered deletion cannot have been created in a lost epoch. The node keeps its files, and does not serve it.
The leader filters the halts before it proposes them, so this needs no finalization.

**Cost.** About 40 bytes for each entry of a survey.

**Test.** `witness.TestOldDiskRevivesNoLogWhoseDeletionIsForgotten`.
