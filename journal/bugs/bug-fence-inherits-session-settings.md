# Settings of the fence's own connection changed its answer

**Found by.** A model tester of the clients and connectors.

**Symptom.** With `default_transaction_isolation = serializable`, every fence with `--dsn` failed. `PGOPTIONS` could hide an asynchronous server.

**Cause.** The connection inherited both.

**Fix.** It sets `read committed`, and drops `synchronous_commit` from its options.

**Cost.** None.

**Test.** `TestPostgresStandbysConnectionKeepsACorrectedDefault`, `TestDSNCannotHideTheServersCommitLevel`
