# An equal checkpoint admits a diverged copy (open)

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A copy has written records of the database's lengths, recycled them, and written a checkpoint in the same second. Once promoted, it attaches, and a restore mixes both servers' rows.

**Cause.** On a new timeline, an equal checkpoint counts as proof, since the restore of an idle database's new backup has nothing else.

**Failed attempt.** A checkpoint counted only with the record that ends a base backup. That refused the copy. But a standby's backup writes no such record, so a tester could not put the restore of an idle database into service. It was undone.

**No rule on the WAL removes the cause.** PostgreSQL links a record to its predecessor only by position. So such a copy, started as a standby, can replay the database's later commits, and then has the same WAL, history and replay time as a genuine standby.
Only its data files differ. With the attempt in place, a copy that shared one later commit with the log still attached. Refusing every server that has recycled any of the log's WAL would refuse nearly every failover.

**Why it was undone, and the doubt.** The attempt refused an ordinary restore, during a disaster recovery, and left only an older backup or a start-over of the log. It still admitted a copy with one shared later commit.
The copy that it refused needs records of equal lengths, a checkpoint in the same second, and recycled WAL. So the choice rests on likelihood, which was not measured.
By severity it is the wrong way round: a refusal is visible and loses no row, while mixed rows are a silent wrong answer. Untried: keep the attempt, and let `postgres restore` copy the log's segment with the last commit into `pg_wal`. That could give the restore its proof.

**Test.** The marked `TestPostgresRefusesThePromotionOfACopyWithAnEqualCheckpoint` and `TestPostgresRefusesADivergedCopyThatHasReplayedALaterCommit`.
A fix must also pass `TestPostgresAcceptsTheRestoreOfABackupWithoutALaterCommit` and `TestPostgresAcceptsTheRestoreOfAnIdleStandbysBackup`, which fails with the attempt.
