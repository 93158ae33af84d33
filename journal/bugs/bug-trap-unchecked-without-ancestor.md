# The trap was not checked unless the server was an ancestor of restore-wal

**Symptom.** A `restore_command` without the trap worked if it ran `restore-wal` through a daemon or in another PID namespace. It was found by reading.

**Cause.** The check read the line from the arguments of the shell, which it looked for among the ancestors of the process.

**Fix.** Without such an ancestor, it reads `restore_command` from `postmaster.opts` and the configuration files. The shell stays the first source, since a file may have been corrected without a reload.

**Second fix.** A line that it could not see passed, as in a container without the file that sets it. Now only a line with the trap passes, and no file that could not be read may follow it.
A missing `include_if_exists` outside the data directory counts as such a file, since the server may have it. `postgresql.auto.conf` and the command line are in the data directory and override all others, so every container has a way to pass.
A process that restores to `RECOVERYXLOG` outside a running server's directory had skipped every check, and is refused too.

**Tests.** `TestPostgresRestoreWALChecksTheTrapOfAServerThatIsNotItsAncestor` and `TestPostgresRestoreWALRefusesALineThatItCannotSee`. They use no PID namespace, which would need privileges.
