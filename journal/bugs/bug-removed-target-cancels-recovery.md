# Removing a reached target canceled the recovery

**Found by.** A model tester of the clients and connectors.

**Symptom.** `restore-wal` stopped a server that was to open at its target, and the restart replayed past it.

**Cause.** Each call read the configuration files again, which the running server ignores.

**Fix.** The first call of each start stores whether there is a target, for a standby too.

**Cost.** None.

**Test.** `TestPostgresRecoveryOpensAtATargetThatWasRemovedFromItsFile`
