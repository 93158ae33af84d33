# A change of `archive_url` gave up the archive's own window

**Found by** a model tester of the operator's tools.

**Symptom.** The change succeeded without `--allow-history-loss`, although only the archive had log that `archive_age` covered. No loss was recorded.

**Cause.** The guard knew of an own window only for a member.

**Fix.** The archive's evidence says from where it may expire nothing. The change is refused if no member has a part of that, and records the loss if it is allowed.

**Cost.** To leave an archive that alone has old log now takes `--allow-history-loss`.

**Test.** `topology.TestChangeOfArchiveKeepsTheLastCopyOfItsOwnWindow`.
