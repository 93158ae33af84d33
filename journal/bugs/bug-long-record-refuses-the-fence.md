# A long WAL record made the fence refuse a healthy database

**Found by.** CI, in the loop of fences under a bulk load of `TestPostgresAttachedReceiverMovesWithTheLogsPrimary`.

**Symptom.** `the transaction at 0/3E92000 may have changed synchronous_commit ..., and no check has followed it`, although no default had changed.

**Cause.** A session that started within a record scanned only the log's last 16 pages, for at most 2 s. It took a longer record for a change of the catalog, at a page boundary.
A fence that ended the session before its next check left that change stored, so the next fence refused. Two such changes would have made every open connection `unverified`.

**Fix.** `View.ResumeScanner` finds the record's first page by an exponential search, since each page that continues a record names the same next one. It reads the header, and the body only of a commit.
A record still counts as a change if the log cannot supply its start. The fence's scan of unsaved WAL starts in the same way, and no longer ignores a commit that begins in the log and ends after it.

**Options.** More pages only move the limit, and a linear search makes commits wait for up to 1 GiB. The open record's type in the stored state would change that state with most appends.

**Test.** `TestPostgresSessionThatStartsWithinARecordFindsNoChange`, `TestResumedScannerFindsTheChangesOfAnUninterruptedOne`
