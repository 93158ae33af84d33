# A `restore-wal` that could not start ended the recovery

**Found by.** A model tester of the process environment.

**Symptom.** Under a memory limit, PostgreSQL opened with 0 of 20 commits.

**Cause.** The Go runtime exits with 2 before `main`, as does a shell that cannot fork, and PostgreSQL takes that for the end of the WAL.

**Fix.** The documented `restore_command`, and that of `postgres restore`, starts with a trap that turns any status above 1 into 200. `||` would not run after a failed fork. For a line without the trap, the last call of a recovery compares its end with the log's end at the first call.

**Cost.** Existing lines must still be changed, for a shell that cannot fork; [a later fix](bug-runtime-exit-ends-recovery.md) covers the runtime. A standby stops at such a failure too.

**Test.** `TestPostgresRecoveryAbortsIfRestoreWALCannotStart`, `TestPostgresRecoveryDoesNotEndAtAFalseEndOfTheWAL`
