# The fence accepted an exception that the operator had withdrawn

**Found by.** A model tester of the clients and connectors.

**Symptom.** After the database's crash and `postgres attach --accept-async ''`, the fence still accepted `role:loader`.

**Cause.** It added the stored list to that of the running receiver.

**Fix.** The stored list counts only while no receiver runs.

**Cost.** A receiver that is started without `--accept-async` withdraws the list too.

**Test.** `TestPostgresFenceRefusesAnExceptionWhoseAcceptanceWasWithdrawn`
