# A server without any proof could continue the log

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A copy that had diverged and recycled its WAL attached with `--allow-fork`, at the database's address or on a new timeline. With an equal checkpoint it needed no flag. A restore then mixed both servers' rows.

**Cause.** The flag that discards commits also waived the proof, and an equal address counted as identity.

**Fix.** No flag waives the proof. On the log's timeline, a checkpoint counts only if all of the log's WAL was compared. The postmaster's start time is a new proof, so a database whose slot was dropped attaches without a flag.

**Not fixed.** On a new timeline an equal checkpoint still counted, which is [a bug of its own](bug-equal-checkpoint-admits-copy.md). Marking that seam in the log instead would make every older backup unusable after the restore of an idle database.

**Cost.** A genuine server that has restarted, lacks the slot and has recycled that WAL needs a restore, or a start-over of the log.

**Test.** `TestPostgresAllowForkRefusesACopyAtTheDatabasesAddress`, `TestPostgresRefusesASecondServersChildWithoutTheLogsWAL`, `TestPostgresSlotProvesWALThatTheServerHasRecycled`
