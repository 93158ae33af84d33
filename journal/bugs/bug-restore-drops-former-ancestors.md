# A restore after a change of archive_url refused inherited cursors

- **Found by:** a model tester of the operator's tools.
- **Symptom:** B was restored from A and moved its archive. C, restored from there, called a cursor of A `diverged`, although it had that record.
- **Cause:** only B's configuration listed its former ancestors.
- **Fix:** the archive's identity and each term history list them, and a restore takes them up to the archive's end. An existing archive gets them with its next term.
- **Cost:** a field in [archive version 2](bug-archive-changed-without-its-version.md).
- **Test:** `provision.TestRestoredClusterInheritsTheCursorsFromBeforeAChangeOfArchive`.
