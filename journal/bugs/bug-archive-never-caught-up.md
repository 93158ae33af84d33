# The archive never caught up after an outage

- **Found by:** a model tester of history.
- **Symptom:** with writes at a third of the disk's bandwidth, the backlog of a 12 s outage kept growing.
- **Cause:** behind a backlog, new log left the cache and had to be read from disk too, with the bandwidth that commits left.
- **Fix:** new segments are sent from memory while the backlog is read, as [archive](../archive.md) describes. An uploader with such segments is no longer replaced for a preferred node, which discarded them.
- **Cost:** the uploader caches two more segments, and may be the primary until the backlog ends.
- **Test:** `archive.TestBacklogShrinksAlthoughTheDiskOnlyMatchesTheWrites`, `archiver.TestUploaderStaysUntilItsStagedSegmentsAreCommitted`, `node.TestOnlyTheBacklogNeedsGrantsOfTheDisk`.
