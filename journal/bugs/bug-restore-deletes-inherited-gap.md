# A restored cluster deleted the inherited gap of a damaged object

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after the ancestor's prefix was deleted, log that had been given up was reported as `archive_log_missing`.
- **Cause:** suspect markers are not inherited, so the first audit took the damaged object for readable, and [deleted](bug-second-loss-in-a-gap.md) its own copy of the gap.
- **Fix:** an inherited object fills a gap only once it has been copied, which reads all of it.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `archive.TestInheritedGapOfADamagedObjectOutlivesTheAncestorsPrefix`.
