# `doctor` counted the receiver twice

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** With `track_activities = off`, it reported several standbys with the receiver's name.

**Cause.** It recognized the receiver only by the text of its command.

**Fix.** While the log is attached, the process that holds the slot is the receiver.

**Cost.** None.

**Test.** `TestPostgresSetupCorrectsANoinheritRoleAndDoctorAgreesWithTheFence`
