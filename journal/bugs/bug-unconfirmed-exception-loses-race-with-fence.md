# The fence missed an exception that a restarted receiver had read

[The fence now passes only on proof](../postgres-fence-proof.md), which replaces the design below.

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** A receiver that was started during an outage of the log read an empty `synchronous_standby_names`, and the database crashed. A fence that was waiting for the log exited with 0, and 100 of 100 returned commits were lost.

**Cause.** A receiver that has never streamed cannot tell the source from a copy, so it left the exception out of its report. Only its append published the exception, and that raced with the fence's read of the stored state.

**Fix.** The report has such exceptions in `unconfirmed_servers`, with the server's address, system ID and timeline, until they are stored. The fence counts those of the stored source.

If the server does not answer, the log lacks its shutdown, and the log's primary has not had reports for 3 s without a break, the fence waits up to 3 s for them. A receiver that reconnects later can still be missed (`TestPostgresFenceSeesAnExceptionOfAReceiverThatReconnectsLate`, marked as a known issue).

**Failed attempts.** Without that wait, the fence still exited with 0 in 2 of 12 runs on a loaded machine.

**Cost.** One JSON field, which needs no new protocol version. A primary of an earlier release drops it. A fence after the loss of the database and every receiver takes 3 s longer, and up to one more connection attempt.

**Test.** `TestReceiverThatHasNotStreamedReportsExceptionsWithTheirServer`, `TestPostgresFenceCountsAnUnstoredExceptionOnlyOfTheSource`, `TestPostgresFenceWaitsForAReceiverToReconnect`
