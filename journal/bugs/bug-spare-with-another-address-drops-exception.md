# A spare with another address of the database discarded an exception

[The fence now passes only on proof](../postgres-fence-proof.md), which replaces the design below.

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** In an outage of the log, the streaming receiver ended, and a spare that knew the database as `localhost` read an empty `synchronous_standby_names`. The database crashed, the fence exited with 0, and 100 returned commits were lost.

**Cause.** An exception of a server that no session had accepted counted only if the text of its address was the stored one.

**Fix.** The receiver also reads the postmaster's start time. The exception is stored, and counts for a fence meanwhile, if that is the stored one.

**Failed attempts.** None. At another address, a server that has restarted since its last stored check, or refuses the SQL login, still cannot be told from a copy. During an outage, a receiver that has streamed checks only the server that it streamed from.

**Cost.** One login for each connection on which such an exception is read, and one JSON field.

**Test.** `TestPostgresFenceSeesAnExceptionOfASpareWithAnotherAddress`, `TestUnconfirmedExceptionCountsForTheSourcesAddressOrStartTime`
