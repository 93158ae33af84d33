# The flush limit depended on the marker

- **Found by:** an independent model tester, from reading, before any release had it.
- **Symptom:** a receiver cannot commit its marker in a smart shutdown, at `max_connections`, near a wraparound of the transaction IDs, or without a login to the database `postgres`. Then:
  - The slot retained all WAL since the last commit, without bound. The vacuum that ends a wraparound writes much WAL and no commit.
  - A `COMMIT` whose record ends in the next segment waited for the next commit, if its stream had ended between the save and the report.
- **Cause:** the [limit](../postgres-retained-commit.md) moved only with a unique record. A new stream took it from the comparison, which gave a record's start but not its end, and missed a header that a window's end splits.
- **Fix:** the comparison returns the last unique record with its end, and reads across windows. A limit that is over 64 segments behind is ignored: a refusal after a restart is less likely than a full disk, and `wal_keep_size` would not cover that distance either.
- **Rejected:** ignoring the limit whenever a marker fails. Every shutdown with `archive_mode` makes one fail.
- **Tests:** `TestPostgresSlotRetainsBoundedWALWithoutAMarker`, `TestPostgresNewStreamConfirmsACommitThatEndsInTheNextSegment`
