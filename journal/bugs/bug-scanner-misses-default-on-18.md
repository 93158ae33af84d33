# The scanner missed a changed default on PostgreSQL 18

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** Just after a reconnection, a transaction dropped a function and set a default. The fence passed, and commits were lost.

**Cause.** The size of `xl_xact_stats_item` came from the last page header, and a scanner that resumed within a page had seen none.

**Fix.** It reads that header from the log. Without one, a commit record with such items counts as a change.

**Cost.** One more read at the start of a session.

**Test.** `logview.TestScannerThatResumesWithinAPageKnowsTheSizeOfStatistics`
