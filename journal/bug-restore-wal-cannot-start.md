# A `restore-wal` that could not start ended the recovery

**Found by.** A model tester of the process environment.

**Symptom.** Under a memory limit, PostgreSQL opened with 0 of 20 commits.

**Cause.** The Go runtime exits with 2 before `main`, as does a shell that cannot fork, and PostgreSQL takes that for the end of the WAL.

**Fix.** The documented `restore_command`, and that of `postgres restore`, starts with a trap that turns any status above 1 into 200. `||` would not run after a failed fork. No code of the program runs early enough to do this.

**Cost.** Existing lines must be changed. A standby stops at such a failure too.

**Test.** `TestPostgresRecoveryAbortsIfRestoreWALCannotStart`
