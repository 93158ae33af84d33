# A truncated segment returned from the journal, and the log opened empty

**Found by** a model tester of [the shared journal](../shared-journal.md), before any release had it.

**Symptom.** A node journaled one write that ended in a new segment, and truncated its log inside that write. Later it restarted with a flipped bit after the saved point. The log opened with no records and no damage.

**Cause.** The fence cut the entry's bytes, but the entry still named the segment in which its write had ended. Recovery created that file in the middle of the new log, found it empty, and dropped it with the log's state.
The entries that are copied for a closed log had a similar fault: each has the flush mark of the log's end, so a copy whose removal was lost undid a later truncation.

**Fix.** An entry's last segment counts only if it starts before the end of the journal's valid log. A mark or saved point beyond the fence is ignored.

**Test.** `wal.TestTruncatedSegmentDoesNotReturnWhenRecoveryMendsDamage`, `wal.TestCopiedPagesDoNotUndoATruncation`, `wal.TestSharedJournalMatchesModel`
