# A spare's remembered alias admitted a disk snapshot

**Found by.** A model tester of the clients and connectors.

**Symptom.** After the spare's address was pointed at a snapshot, that attached although another receiver listed the database.

**Cause.** The spare cached that two addresses lead to one server.

**Fix.** It compares the start time at each attempt.

**Cost.** After a restart of the database, such a spare waits while another receiver lists the old address.

**Test.** `TestPostgresSpareRefusesASnapshotAtItsAliasOfTheDatabase`
