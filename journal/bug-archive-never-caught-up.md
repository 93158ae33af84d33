# The archive never caught up after an outage

- **Found by:** a model tester of history.
- **Symptom:** with writes at a third of the disk's bandwidth, the backlog of a 12 s outage kept growing.
- **Cause:** behind a backlog, new log left the cache and had to be read from disk too, with the bandwidth that commits left.
- **Fix:** new segments are sent from memory while the backlog is read, as [archive](archive.md) describes.
- **Cost:** the uploader caches two more segments.
- **Test:** `archive.TestBacklogShrinksAlthoughTheDiskOnlyMatchesTheWrites`, `node.TestOnlyTheBacklogNeedsGrantsOfTheDisk`.
