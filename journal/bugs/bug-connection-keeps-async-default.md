# A corrected default hid the connections that still had it

**Found by.** A model, from reading the code.

**Symptom.** After `ALTER ROLE ... RESET synchronous_commit`, `check` and the fence passed while older connections committed without the log.

**Cause.** A backend reads the defaults only at its start.

**Fix.** The exception stays until the backends that existed at the first clean check have ended. They are tracked by PID, since their start times need a privilege.

**Cost.** A connection that began up to one check after the correction counts too, as does every current one after the receiver has moved.

**Test.** `TestPostgresCommitCheckCoversOldConnectionsAndOutlastsTheReceiver`
