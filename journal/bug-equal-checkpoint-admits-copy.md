# An equal checkpoint admits a diverged copy (open)

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A copy has written records of the database's lengths, recycled them, and written a checkpoint in the same second. Once promoted, it attaches, and a restore mixes both servers' rows.

**Cause.** On a new timeline, an equal checkpoint counts as proof, since the restore of an idle database's new backup has nothing else.

**Failed attempt.** A checkpoint counted only with the record that ends a base backup. That refused the copy. But a standby's backup writes no such record, so a tester could not put the restore of an idle database into service. It was undone.

**No rule on the WAL removes the cause.** PostgreSQL links a record to its predecessor only by position. So such a copy, started as a standby, can replay the database's later commits, and then has the same WAL, history and replay time as a genuine standby.
Only its data files differ. With the attempt in place, a copy that shared one later commit with the log still attached. Refusing every server that has recycled any of the log's WAL would refuse nearly every failover.

**Test.** The marked `TestPostgresRefusesThePromotionOfACopyWithAnEqualCheckpoint`
