# A complete recovery without `wal_keep_size` was refused

**Found by.** A model, from reading the code.

**Symptom.** A server that an operator's own `restore_command` had recovered got `cannot prove`, and had to be restored again.

**Cause.** The checkpoint that ends a recovery recycles the segment of the last commit, which was the only proof.

**Fix.** `pg_last_xact_replay_timestamp()` still returns that record's time in microseconds, and needs no privilege. On a new timeline, it counts as proof if it equals the time of the log's last commit or abort.

**Failed attempts.** None. PostgreSQL forgets the time at a restart, so a server that restarts before it attaches is still refused. It then has no more evidence than a diverged copy.

**Cost.** One more login, and a search of up to 256 MiB of WAL, for a server that would otherwise be refused.

**Test.** `TestPostgresAcceptsACompleteRecoveryWithoutWALKeepSize`, `TestPostgresRefusesARecoveryThatReplayedAnotherLastCommit`, and `TestPostgresRefusesARestartedRecoveryWithoutWALKeepSize`
