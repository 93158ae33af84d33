# A promotion without a fence missed commits of the log

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A delayed standby was promoted with 1 of 100 returned commits.

**Cause.** PostgreSQL does not run `restore_command` again if the promotion finds it within a restored file, and `restore-wal` checked a promotion only after a failed read.

**Fix.** It compares every promotion with the log's current end.

**Cost.** No standby with `restore-wal` is promoted while the log is unreachable. A deliberate copy of a busy database needs `restore_command` cleared.

**Test.** `TestPostgresPromotionOfADelayedStandbyMissesNoCommit`
