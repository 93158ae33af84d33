# A dropped or renamed role hid connections with an asynchronous default

Fixed since [the fence passes only on proof](../postgres-fence-proof.md), which replaces the design below. Defaults are stored by OID. Tests: `TestPostgresFenceSeesAStandbysConnectionOfADroppedOrRenamedRole`, `TestPostgresReusedRoleNameKeepsTheListedConnections`.

**Found by.** A model tester of the clients and connectors.

**Symptom.** A role had `synchronous_commit = off` and an open connection. After `DROP ROLE`, or a reset and a rename, `check` reported nothing, the fence exited 0, and the promoted standby lacked that connection's commits.

**Cause.** Each check matched backends by their role's current name. A dropped role's backends have none, and the queries omitted them.

**Fix.** The queries select by `usesysid`. A backend of a dropped role counts for every role's default, also on a standby. A listed PID counts until it ends.
The receiver remembers the OID of each default's role during a stream. Without that OID, all backends count if no role has the name.

**Failed attempt.** The first query of the OIDs sorted by `length(rolname)`. A tester showed that this fails every check if an unrelated role was created in a database with another encoding.
It now uses `octet_length`, and a name that cannot be converted only leaves the OIDs unknown (`TestPostgresUnrelatedRoleWithAnInvalidNameFailsNoCheck`).

**Still open.** The log stores only names, since an OID would need a new record version. So a rename of the role or database hides a standby's connections. It also hides the primary's if another role takes the name, and the receiver then attaches anew.
If that role gets an asynchronous default too, a running receiver replaces the listed PIDs and the OID. Keeping them was not tried; the marked `TestPostgresReusedRoleNameKeepsTheListedConnections` shows it.
Counting all of a standby's connections for a missing role would refuse fences long after a harmless `DROP ROLE`, because the log keeps each corrected default.

**Cost.** One more query in each check while a default is an exception. After a drop or rename, a new stream can wait for unrelated connections to end.

**Test.** `TestPostgresConnectionOfADroppedOrRenamedRoleKeepsItsDefault`, and `TestPostgresFenceSeesAStandbysConnectionOfADroppedOrRenamedRole`, whose rename is marked as a known issue.
