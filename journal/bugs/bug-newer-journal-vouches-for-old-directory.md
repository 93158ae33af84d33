# A log's directory that was restored alone served records that were never saved

- **Found by:** a model tester of the core.
- **Symptom:** `log/log-ID` was copied with an unsaved tail, and put back after the node had truncated that tail and followed a new term. The node served the discarded records at saved offsets, with a lag of 0, and its repair never ended.
- **Cause:** the journal is outside that directory, and was newer. Recovery took its flush mark and saved point for those of the old segments: the gap became damage, and the mark's term hid the divergence.
- **Fix:** a generation of the journal is at most one above the manifest's fence. If it is higher, the directory is an older copy, and recovery takes neither marks nor the saved point from the journal. It is then an old image like any other. Batches still replay if their checksums chain.
- **What remains:** a copy of a running node's directory, with no start and no truncation of journaled log since, has the same generation. It differs from the journal's log only if a truncation cut log that had bypassed the journal. That was not reproduced.
- **Test:** `wal.TestNewerJournalDoesNotVouchForAnOlderCopyOfALogsDirectory`.
