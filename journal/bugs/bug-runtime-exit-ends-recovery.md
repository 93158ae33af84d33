# The Go runtime's exit status ended a recovery

**Found by.** A model tester of the clients, who showed that code can run before that exit.

**Symptom.** With a `restore_command` without the trap, and a memory limit for every call, PostgreSQL opened without the log's commits.

**Cause.** A fatal error of the runtime exits with 2 unless the traceback mode is `crash`, which `restore-wal` set only after it had started.

**Fix.** The linker installs a function as `runtime.overrideWrite`. The runtime calls it to print the error, and it sets that mode, so the process ends with `SIGABRT`. An entry point in assembly would need flags that `go install` lacks.

**Cost.** It depends on a variable that Go keeps for such users, and the test fails if that changes. Any command that cannot start ends with that signal. A shell that cannot fork runs no code of the project, so it still needs the trap.

**Test.** `TestPostgresRecoveryWithoutTheTrapAbortsIfRestoreWALNeverStarts`
