# An equal checkpoint admitted a diverged copy

This fix is replaced by [postgres-lineage.md](../postgres-lineage.md).

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A copy had written records of the database's lengths, recycled them, and written a checkpoint in the same second. Once promoted, it attached, and a restore mixed both servers' rows.

**Cause.** On a new timeline, an equal checkpoint counted as proof, since the restore of an idle database's new backup had nothing else.

**Fix.** A checkpoint counts only with the record that ends a base backup, with three equal segments, or for a standby that was promoted after a fence. A standby's backup writes no such record. So when one starts, as a restore or as a standby, `restore-wal` copies the log's segments from the last commit on into `pg_wal`.
It does so only if the log has the backup's checkpoint, and replaces no file. A server that gets those segments would therefore have been admitted before, too.

**Failed attempts.** Without those segments, the rule refused the restore of an idle standby's backup, and was undone. Without the exception for a fence, a tester's replica of `postgres serve` from such a backup was refused after its promotion, since it runs no `restore-wal`.
Without the rule for three segments, so was the restore of an idle database that had switched more segments than `wal_keep_size` retains.

**Not fixed: no rule on the WAL removes the cause.** PostgreSQL links a record to its predecessor only by position. So such a copy, started as a standby, can replay the database's later commits, and then has the same WAL, history and replay time as a genuine standby.
Only its data files differ, and the receiver's role cannot read them. Refusing every server that has recycled any of the log's WAL would refuse nearly every failover. A base backup of such a copy passes too, and so does the copy if it is promoted as a standby after a fence, or has written three equal segments since.

**Cost.** The first start of a standby's backup reads at least one more segment, and at most 256 MiB. A genuine server with only a checkpoint in common, unless it was promoted after a fence, is now refused with `cannot prove`, and needs a restore:

- one whose `wal_keep_size` is below four segments, that has recycled the last commit, and has not replayed it since its start;
- an idle standby's backup that has replayed no commit, and could not read the log through `restore-wal` at its first start.

If the log's primary is still copying its history and has no commit yet, the comparison of such a server waits for a node that has one.

**Test.** `TestPostgresRefusesThePromotionOfACopyWithAnEqualCheckpoint`, `TestPostgresAcceptsTheRestoreOfAnIdleStandbysBackup`, `TestPostgresAcceptsAnIdleStandbysBackupAfterARestoreOrAPromotion`,
`TestPostgresAcceptsTheRestoreOfABackupWithoutALaterCommit`, `TestPostgresAcceptsTheRestoreOfAnIdleDatabaseAfterMoreSwitchesThanItKeeps`, and the marked `TestPostgresRefusesADivergedCopyThatHasReplayedALaterCommit`
