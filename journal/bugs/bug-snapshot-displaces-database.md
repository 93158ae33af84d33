# A snapshot of the database's disk displaced the database

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** Started on a listed host while the database was stopped, the snapshot attached, and a restore had its deletes.

**Cause.** The slot counted as identity, and a snapshot has it.

**Fix.** The log stores the address of its last source. While a running receiver lists that and it is no standby, no other server attaches on the same timeline.

**Failed attempts.** With the address alone, a spare that had another address for the database was refused. The log also stores the postmaster's start time.

**Cost.** A database whose disk moves to another listed host needs a `postgres attach` without the old one.

**Test.** `TestPostgresDiskSnapshotDoesNotDisplaceTheDatabase`, `TestPostgresSpareWithAnotherAddressTakesOver`
