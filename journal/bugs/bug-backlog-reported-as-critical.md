# `check` advised giving up a backlog

- **Found by:** a model tester of the core.
- **Symptom:** after an outage, `archive_log_missing` was critical for seconds, for log that the nodes had.
- **Cause:** an uploader without the backlog stores later log first, and the finding ignored the other nodes.
- **Fix:** it is a warning, without that advice, while nodes that can write to the archive have all of that log.
- **Cost:** the hole still exists until the next election.
- **Test:** `admin.TestMissingLogIsCriticalOnlyIfNoNodeCanUploadIt`.
