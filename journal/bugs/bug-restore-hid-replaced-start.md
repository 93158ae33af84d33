# A restored cluster hid the intact start of a damaged object

- **Found by:** a model tester of the operator's tools.
- **Symptom:** records that `archive show` listed became unreadable once the restored cluster had copied their object.
- **Cause:** the copy's number was reset, so the longer, damaged object superseded it.
- **Fix:** a copy keeps its number.
- **Cost:** none.
- **Test:** `archive.TestRestoredClusterKeepsTheReplacedStartOfAnObject`.
