# One large WAL record stopped a replica on a slow link

- **Found by:** a model tester of the connectors.
- **Symptom:** 30 MB at 0.3 MB/s timed out after 60 s at both ends, and was sent again without end.
- **Cause:** `postgres serve` sent a withheld record as one message, with one deadline, and no keepalive could pass it.
- **Fix:** messages are at most 256 KiB, and a split falls on a page boundary.
- **Test:** `walsender.TestLargeRecordIsSentInMessagesThatEndAtPageBoundaries`.
