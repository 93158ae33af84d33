# One flipped bit made a whole segment `released`

- **Found by:** a model reviewer.
- **Symptom:** once the only copy of a segment had a damaged batch, every other node answered `released` for its intact records.
- **Cause:** reads were forwarded by the account of copies, whose unit is the segment.
- **Fix:** the directory also lists the damaged segments that have no intact copy, and a read asks their holders last. Only the damaged batch is `released`. To remove their holder, or [shorten its window](bug-guard-misses-damaged-copy.md), takes `--allow-history-loss`.
- **Cost:** the recorded loss still names the whole segment, since no node can copy it.
- **Test:** `archive.TestEveryNodeServesTheIntactRecordsOfADamagedLastCopy`, `history.TestRemovalGivesUpADamagedLastCopyOnlyOnRequest`.
