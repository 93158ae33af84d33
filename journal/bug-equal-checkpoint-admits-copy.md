# An equal checkpoint admitted a diverged copy (partly open)

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A copy had written records of the database's lengths, recycled them, and written a checkpoint in the same second. Once promoted, it attached, and a restore mixed both servers' rows.

**Cause.** On a new timeline, any equal checkpoint counted as proof, for the sake of a restore of an idle database's new backup.

**Fix.** That restore also has the record that ends its backup. A checkpoint now counts only with one.

**Not fixed.** PostgreSQL links a record to its predecessor only by position. So such a copy, started as a standby, replays the database's later commits, and then has the same WAL, history and replay time as a genuine standby.
Only its data files differ. Refusing every server that has recycled any of the log's WAL would refuse nearly every failover. A copy that also took a base backup in the same second passes too.

**Cost.** A server is refused with `cannot prove` if it has no commit of the log in its WAL or its memory, and no end of a backup. That is a clone of an idle standby, or a restarted standby without `wal_keep_size`.

**Test.** `TestPostgresRefusesThePromotionOfACopyWithAnEqualCheckpoint`, `TestPostgresAcceptsTheRestoreOfABackupWithoutALaterCommit`, and the marked `TestPostgresRefusesADivergedCopyThatHasReplayedALaterCommit`
