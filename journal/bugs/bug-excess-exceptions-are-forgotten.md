# A new receiver forgot the exceptions beyond the limit

**Found by.** A model tester of the clients and connectors.

**Symptom.** With 70 asynchronous roles, all corrected, a switchover of the log dropped the exception of the last role's open connection. The fence exited 0, and its commits were lost.

**Cause.** The stored state replaces the names beyond 63 with an empty one, which matched no backend.

**Fix.** A new stream tracks that name as `role:ALL`.

**Cost.** In that case all connections that are open at the new stream's first check must end, or `role:ALL` must be accepted.

**Test.** `TestPostgresNewReceiverKeepsTheDefaultsBeyondTheLimitOfExceptions`
