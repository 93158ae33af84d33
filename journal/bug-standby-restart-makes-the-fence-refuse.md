# A restart of the log's standbys can make the fence refuse (open)

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** The log's standbys restart one at a time while the database is idle. The database and the log's primary are then lost together, and the fence fails with `unverified`. Nothing is lost.

**Cause.** The fence takes a primary that started after the log's last WAL for a sign of an outage, in which a check may not have been stored. An idle database does not advance that time.

**Fix.** None was tried. The receiver could append its state after a member has started. Without the rule, such an outage lost commits.

**Test.** `postgres.TestPostgresFenceOfAnIdleDatabasePassesAfterStandbysRestarted`, marked as expected to fail.
