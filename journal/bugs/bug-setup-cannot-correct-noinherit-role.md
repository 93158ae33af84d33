# `setup --apply` could not correct a `NOINHERIT` role

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** On PostgreSQL 16 and later, each run waited for a minute and failed.

**Cause.** Inheritance belongs to each grant since then.

**Fix.** The grant has `WITH INHERIT TRUE` on those versions.

**Cost.** None.

**Test.** `TestPostgresSetupCorrectsANoinheritRoleAndDoctorAgreesWithTheFence`, on PostgreSQL 17 and 18
