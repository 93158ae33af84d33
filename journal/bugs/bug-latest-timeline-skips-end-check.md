# `recovery_target_timeline=latest` on the command line disabled the check of a recovery's end

**Found by.** A model, from reading the code.

**Symptom.** With that option and a `restore_command` that failed to start once, the server opened without the log's last commits.

**Cause.** `restore-wal` took the option for the mark of `postgres restore`, which checks the end itself.

**Fix.** That command passes a parameter of its own, `epochlog.checks_recovery_end`.

**Cost.** None.

**Test.** `TestPostgresRecoveryDoesNotEndAtAFalseEndOfTheWAL`
