# The steps after a restore left its commits waiting

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** At the old address, the restored server attached at its start, and the printed fence then stopped it. After a restore from the archive, nothing said why the first `COMMIT` waited.

**Cause.** The advice gave no order, and assumed a cluster.

**Fix.** The output and the docs say to fence before the start, and what a database without a cluster needs. The restore does not clear `synchronous_standby_names`, which would let unsaved commits return.

**Cost.** None.

**Test.** `TestPostgresRestoreAtTheOldAddressCommitsAfterThePrintedSteps`
