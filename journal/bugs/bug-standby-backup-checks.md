# A standby's backup was refused for its padding, or accepted unchecked

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** `restore` and `trim` called a good backup a diverged copy. `restore` accepted one without WAL, whose standby may have followed a copy.

**Cause.** The digest included the padding after a segment switch, where a standby may keep a recycled file's bytes. Only `trim` required the WAL.

**Fix.** The digest ends at the switch record, and both commands share the requirement.

**Cost.** Restoring a standby's backup without WAL needs `--allow-unverified-backup`.

**Test.** `TestPostgresRestoreJudgesAStandbysBackupByItsWAL`
