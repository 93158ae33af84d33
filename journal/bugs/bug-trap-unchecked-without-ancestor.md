# The trap was not checked unless the server was an ancestor of restore-wal

**Symptom.** A `restore_command` without the trap worked if it ran `restore-wal` through a daemon or in another PID namespace. It was found by reading.

**Cause.** The check read the line from the arguments of the shell, which it looked for among the ancestors of the process.

**Fix.** Without such an ancestor, it reads `restore_command` from `postmaster.opts` and the configuration files. The shell stays the first source, since a file may have been corrected without a reload.

**What remains.** A container that has the data directory, but not the file that sets `restore_command`, cannot see the line. It is a known issue.

**Test.** `TestPostgresRestoreWALChecksTheTrapOfAServerThatIsNotItsAncestor`. It uses no PID namespace, which would need privileges.
