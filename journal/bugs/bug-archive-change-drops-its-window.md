# A change of `archive_url` gave up the archive's own window

**Found by** a model tester of the operator's tools.

**Symptom.** The change succeeded without `--allow-history-loss`, although only the archive had log that `archive_age` covered. No loss was recorded.

**Cause.** The guard knew of an own window only for a member.

**Fix.** The archive's evidence says from where it may expire nothing. The change is refused if a part of that precedes the policy's window and no member keeps it for as long, and records the loss if it is allowed.

**Failed attempt.** At first any member's copy counted. A tester showed that a shorter window releases it before the new archive has it.

**Cost.** To leave an archive that alone has old log now takes `--allow-history-loss`.

**Test.** `topology.TestChangeOfArchiveKeepsTheLastCopyOfItsOwnWindow`, `topology.TestShorterWindowOfAMemberDoesNotReplaceTheArchive`.
