# The fence trusted a pin across an outage of the log

**Found by.** A model's review of the documented limits; a model tester then reproduced it.

**Symptom.** While the log and its receiver were down, a pinned server was restarted without its options, committed and was lost. The fence passed.

**Cause.** An earlier rule for that, and its tests, were deleted when pins were introduced.

**Fix.** A primary that follows an outage marks the source as unobserved, until a check of the server removes that. [The design](../postgres-fence-fails-closed.md) has the options. The findings of a spare that knows the server under another address are stored again too. At first a session turned the mark into `is_unverified`, which only saved WAL ends, so a log at `max_bytes` refused the fence after a restart. A second model tester found that. The mark now stays, and a probe's scan can end it; only that tester's script covers this.

**Cost.** After a restart of the whole log, the fence of a server that stays silent needs `--accept-async unverified`.

**Test.** `TestPostgresFenceTrustsAStoredCheckOnlyIfTheLogKeptRunning`, `TestPostgresFenceSeesAnExceptionOfAReceiverThatEndedInAnOutage` (which includes the late receiver and the spare that reports first), `TestPostgresFenceSeesAnExceptionOfASpareWithAnotherAddress`, `TestPostgresFenceWaitsForAReceiverToReconnect`, `node.TestNewPrimaryTellsAnOutageFromAFailover`
