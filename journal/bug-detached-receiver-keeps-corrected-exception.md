# A detached receiver's outdated exception made the fence refuse

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** A receiver reported `role:loader` and lost its route to the database. A spare took over, and the default was corrected. When the database crashed, the fence still failed because of it. Nothing was lost.

**Cause.** A receiver reported its last result until it reached the database again.

**Fix.** Once the log's state has an exception or `unverified`, a receiver that does not stream no longer reports it. The fence reads that state after the reports, and only a streaming receiver that has caught up clears it.

**Failed attempts.** None. Comparing the ages of the reports was rejected: a newer check says nothing about the commits of an exception that was never stored.

**Cost.** After the server's loss, the fence's message names the exception without its setting. An `unverified` that the log never stored stays until that receiver reaches the database or is restarted.

**Test.** `TestPostgresFenceIgnoresAnExceptionThatAnotherReceiverFoundCorrected`
