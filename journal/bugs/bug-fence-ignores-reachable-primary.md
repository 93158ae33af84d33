# The fence trusted an old check of a primary that it could reach

[The fence now passes only on proof](../postgres-fence-proof.md), which replaces the design below.

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** The receiver stopped, the primary was made asynchronous, the fence exited with 0, and a `COMMIT` returned.

**Cause.** Only receivers checked the server.

**Fix.** Unless a streaming receiver answers with a new check, the fence connects to the log's last source and checks it. If that server answers but refuses the login, the fence waits 10 s for a receiver to reach it, and then fails with `unverified`.

**Not fixed.** A primary that neither can reach looks like a dead one. Refusing then would block every failover after the loss of a host.

**Cost.** A silent primary delays the fence by 2 s more. The old primary gets the credentials of `--dsn`.

**Test.** `TestPostgresFenceChecksAPrimaryThatNoReceiverReaches`
