# `doctor` passed a standby that would not wait

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** A standby with `synchronous_commit=local` on its command line met every requirement, and the fence refused it in the incident.

**Cause.** The level was checked only on a primary.

**Fix.** It is checked on a standby too.

**Cost.** None.

**Test.** `TestPostgresSetupCorrectsANoinheritRoleAndDoctorAgreesWithTheFence`
