# `archive_key none` on one log blocked the restore of a whole store

- **Found by:** a model tester of the fix that refuses unencrypted objects without the cluster. That fix had caused it.
- **Symptom:** `archive list`, `archive purge` and `init --from-archive` failed with "is not encrypted", even with `--exclude-log-id` of that log, and after its deletion.
- **Cause:** the refusal was part of reading a log's ends, and every command reads those of all logs.
- **Fix:** it is raised only for a log whose records are used: the one that a reader names, and those that `init` restores. The nodes' check of ownership, which compares checksums, does not apply it.
- **Test:** `archive.TestReaderWithoutTheClusterRefusesPlaintextAfterTheKey`.
