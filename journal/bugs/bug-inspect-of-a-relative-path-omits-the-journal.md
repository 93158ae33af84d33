# `inspect --records .` in a named log's directory omitted saved records

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after a kill, it printed 0 of 100 saved records and exited with 0. The absolute path gave all.
- **Cause:** a log's directory was recognized by the path as typed. Any other spelling passed for `default`, without the journal beside it.
- **Fix:** the absolute path, and the one without symbolic links, are tried too.
- **Not changed:** a missing journal is no error. A node creates it in the background, and not at all on a small disk, so its absence proves nothing.
- **Cost:** none.
- **Test:** `wal.TestInspectionRecognizesALogsDirectoryByAnyPath`.
