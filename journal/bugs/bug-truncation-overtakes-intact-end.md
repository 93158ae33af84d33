# A node panicked when a truncation overtook the search for its intact end

- **Found by:** the simulator.
- **Symptom:** a deposed primary with a damaged tail ended with an index out of range.
- **Cause:** it queued a search from the start of the damage, and truncated its log below that position before the search ran.
- **Fix:** `wal.FindIntactEnd` returns `ErrOutOfRange` for a position after the end. The node searches again if the log is still damaged.
- **Test:** `wal.TestFindIntactEndRefusesAPositionAfterTheEnd`.
