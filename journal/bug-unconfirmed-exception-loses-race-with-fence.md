# The fence missed an exception that a restarted receiver had read

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** A receiver that was started during an outage of the log read an empty `synchronous_standby_names`, and the database crashed. A fence that was waiting for the log exited with 0, and 100 of 100 returned commits were lost.

**Cause.** A receiver that has never streamed cannot tell the source from a copy, so it left the exception out of its report. Only its append published the exception, and that raced with the fence's read of the stored state.

**Fix.** The report has such exceptions in `unconfirmed_servers`, with the server's address, system ID and timeline, until they are stored. The fence counts those of the stored source.

A report must still reach the log's primary before the fence's query does, as for any receiver. Nothing makes the fence wait for a receiver that has not reconnected.

**Cost.** One JSON field, which needs no new protocol version. A primary of an earlier release drops it.

**Test.** `TestReceiverThatHasNotStreamedReportsExceptionsWithTheirServer`, `TestPostgresFenceCountsAnUnstoredExceptionOnlyOfTheSource`
