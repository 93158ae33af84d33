# An override that gave up the whole archive raised no alert

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `epochlog_archive_fork_timestamp_seconds` stayed 0 after a log had started again at offset 0.
- **Cause:** the rule that ignores a gap before the archive's start applied to forks too.
- **Fix:** it applies only to gaps. A fork is still dated by the last record that it gave up, so that of a log which was idle for over a day raises no alert; that was read, and not reproduced.
- **Test:** `metrics.TestForkOfTheWholeArchiveHasATime`.
