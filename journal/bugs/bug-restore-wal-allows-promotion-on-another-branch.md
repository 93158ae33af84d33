# `restore-wal` let a standby on another branch be promoted

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** A standby followed a server that was promoted without the fence. Once that timeline was longer than the log, its own promotion was not canceled, although it lacked commits.

**Cause.** LSNs of two timelines were compared.

**Fix.** For a later timeline, the point at which it left the log's timeline is compared.

**Cost.** None.

**Test.** `TestPostgresPromotionOfAStandbyOnAnotherBranchIsCanceled`
