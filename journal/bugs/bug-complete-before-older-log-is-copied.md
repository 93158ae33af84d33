# A restored cluster was complete before it had copied its ancestor's older log

- **Found by:** a model tester of the operator's tools.
- **Symptom:** a cluster was lost while it uploaded the log before its archive's start. The restored cluster reported `archive.complete` with 13 of 59 objects copied, and the documented deletion of the ancestor's prefix lost the rest.
- **Cause:** the gap before the start stays recorded until those uploads end, and is inherited. The uploader copied the objects in it, but reported as inherited only the log outside gaps.
- **Fix:** it reports all log that it has yet to copy. `archive_inherited` also names every ancestor; after two restores in a row it named only the last.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `archive.TestUncopiedObjectInAnInheritedGapIsReportedAsInherited`, `admin.TestInheritanceFindingNamesEveryAncestor`.
