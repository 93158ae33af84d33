# A `restore_command` without the trap could end a recovery early

**Symptom.** If its shell could never fork, the line exited with 2, and PostgreSQL opened without the remaining commits. Until that day the line worked, so no test restore showed the omission.

**Fix.** No code of the project runs in that failure, so the line must fail when it is first used. `restore-wal` finds its ancestor that is a grandchild of the postmaster, which is the shell of `restore_command`,
and exits with 200 unless that shell's command starts with the trap.

**Rejected.** Reading the configuration files: they may be unreadable or newer than the running server. A variable that the line exports: every documented line would have to change.

**Cost.** A standby with such a line stops until it is corrected. A `restore-wal` in another PID namespace cannot see the shell, and is not checked.
The reproductions that used a line without the trap were run with it.

**Test.** `TestPostgresRecoveryWithoutTheTrapFailsAtItsFirstUse`. It replaces a marked test that ran only a shell.
