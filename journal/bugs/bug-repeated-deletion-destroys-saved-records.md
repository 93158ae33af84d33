# A repeated deletion destroyed records that were saved after the restore

**Found by.** An independent model tester, by reading `assessDeletion`, and then with two tests.

**Symptom.** A deletion reached only an asynchronous standby, so it was never confirmed. The witnesses lost it, and the log went on saving.
When that standby returned, the witnesses deleted the log, without any command, if its commit set was cut off just then or one member had a new disk.

**Cause.** A member without a survey entry counted as one that had deleted its replica, once every node had reported. But who has reported is
replicated, and the entries are in the leader's memory, so a later leader had none for a silent node. An emptied disk has none either.

**Fix.** Only the pages that this leader has received count. The deletion is repeated if a member of the commit set executed it, or if every node has
sent its pages and that commit set has moved or has no replica left. Otherwise the log waits, or is kept and must be deleted again.

**Tests.** `witness.TestLostDeletionWaitsForACommitSetThatReportedToAnEarlierLeader`, `witness.TestLostDeletionSparesALogWhoseStandbyHasLostItsDisk`.
