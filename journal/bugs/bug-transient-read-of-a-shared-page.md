# One wrong read of the journal cut off a log's last flush

**Found by** a model tester of [the shared journal](../shared-journal.md), before any release had it.

**Symptom.** A start read a wrong bit in the log ID of an intact page, and silently dropped the saved batch in it.

**Cause.** Recovery read again only for a log that could claim the invalid page. With several logs, there may be none.

**Fix.** A start reads the journal again if it has any invalid page.

**Test.** `wal.TestTransientFaultInTheReadOfASharedPageLosesNothing`
