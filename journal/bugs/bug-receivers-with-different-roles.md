# Receivers with different roles count as duplicate standbys

Fixed since [the fence passes only on proof](../postgres-fence-proof.md), which replaces the design below. With `pg_read_all_stats`, which is now required, only a walsender that has confirmed WAL counts. Test: `TestPostgresFenceIgnoresAnIdleSpareWithAnotherRole`.

**Found by.** A model tester of the clients and connectors.

**Symptom.** A receiver and a spare log in as different roles. During an outage of the log each reports `standby:epochlog`. If the database is lost meanwhile, the fence refuses, although no commit bypassed the log.

**Cause.** Both keep an idle replication connection. Without `pg_read_all_stats`, another role's connection shows no state and no command, so it looks like `pg_receivewal` with the receiver's name, which can acknowledge commits.

**Why it is open.** No fix was tried. Ignoring such connections would hide that real exception. A safe fix must learn the other receivers' roles while the log is unreachable, so it must store them, in a new record version.

**Test.** `TestPostgresFenceIgnoresAnIdleSpareWithAnotherRole`, marked as a known issue.
