# A failed rename stopped a node that discarded log

**Found by** a model tester, as a lead.

**Symptom.** If the directory had no space for a rename, a truncation or a resync stopped the node, and so did each later start.

**Cause.** Removed segments were only ever renamed to spares.

**Fix.** A file that cannot be renamed is deleted. A rename into a quarantine may use the ballast. If a file can be neither renamed nor deleted the node still stops, because a restart would take it for log.

**Cost.** None.

**Test.** `TestTruncationDeletesFilesThatItCannotRename`.
