# A log's first records were given up with no finding, no alert and an intact `verify`

- **Found by:** a model tester of the archive.
- **Symptom:** the store failed before a new log had archived a segment, and `archive_on_full = gap` gave up its first 23,302 records. Only `history` said so.
- **Cause:** an archive that starts in the middle of a log records the earlier log as a gap at position 0. Four places took every gap at that position for this one.
- **Fix:** the first release records where the archive had started, as `Archive.InitialOffset`. `ArchiveRelease.IsGivenUp` is the only rule: a gap counts unless it starts at 0 and ends by that offset. `verify` also names a gap before the first object that has not expired.
- **Rejected:** a mark on the gap of the archive's start. The two ranges merge while the store is down, and existing archives have no such mark.
- **Cost:** a field of the configuration, so it needs cluster version 2. A release of the first log before the finalization stays unreported.
- **Test:** `archive.TestGapAtTheStartIsReportedUnlessItPrecedesTheArchive`, `topology.TestFirstReleaseRecordsTheArchivesStart`.
