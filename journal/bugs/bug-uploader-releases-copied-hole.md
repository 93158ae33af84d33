# An uploader released log that it had just copied for the archive

- **Found by:** the simulator, in 1 of about 5,000 seeds with an archive.
- **Symptom:** the uploader copied a hole of the archive from a node without access to the store, and released that part before it had uploaded it. The source still held the log, so nothing was lost.
- **Cause:** the directory that names the next part is sent at once, but the limit that keeps it comes with a later `Ship`.
- **Fix:** a node also keeps the log from the `ArchiveHole` of its directory.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `history.TestLogCopiedForTheArchiveIsKeptUnderEarlierLimits`.
