# A recovery recycled the WAL that proves its lineage

**Symptom.** A server that `restore-wal` had recovered without `wal_keep_size` opened normally. After a restart the receiver refused it with `cannot prove`, and it had to be restored again.

**Cause.** The checkpoint at the end of the recovery recycles the log's last commit, and the restart clears `pg_last_xact_replay_timestamp()`. Nothing checked the setting while it could still be changed.

**Fix.** `restore-wal` fails at its first call after each start if `wal_keep_size` is below four segments. The same directory recovers once it is set. `postgres restore` uses the same threshold, where it used to raise only 0.
The check runs once for each start and never during a promotion, so a later edit stops no standby and no failover. It is skipped if a configuration file cannot be read.

Having `restore-wal` write the setting and signal the postmaster was rejected: it would race with `ALTER SYSTEM`, and the command line overrides it.

**What remains.** A replica that only streams, or a recovery with another program, never runs `restore-wal`. `fence --dsn` could check the former. It is a known issue.

**Tests.** `TestPostgresRecoveryWithoutWALKeepSizeFailsAtItsFirstUse`, and the marked `TestPostgresAcceptsARestartedRecoveryWithoutWALKeepSize`

The reproductions `restore-wal-out-of-memory-ends-recovery` and `standby-backup-refused-for-padding` recover without the setting, so their set-up needs the changelog's upgrade step. With it both pass.
