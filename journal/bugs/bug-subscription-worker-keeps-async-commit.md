# A subscription's worker kept a corrected synchronous_commit

**Found by.** A model tester of the clients and connectors.

**Symptom.** A subscription was corrected while its apply worker was within a transaction. The fence exited 0, and the worker then committed and confirmed rows that the promoted standby never got.

**Cause.** The check read only the catalog. A worker rereads it when it begins a transaction.

**Fix.** The first check after the correction lists the virtual transaction ID of each apply worker, and each table synchronization worker. The exception lasts until those have ended, and then until the log has their WAL.
The list covers all subscriptions, so a rename or `DISABLE` hides no worker.

**Cost.** After a correction, the fence also waits for the long transactions and table synchronizations of other subscriptions.

**Test.** `TestPostgresCorrectedSubscriptionCountsUntilItsWorkerEndsItsTransaction`
