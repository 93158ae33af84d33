# A restore to a time before `DROP DATABASE` lacked that database

- **Found by:** a model tester (`restore-before-drop-database-lacks-it`).
- **Symptom:** exit 0, and then `cannot connect to invalid database`.
- **Cause:** `recovery_target_time` replays up to the next commit, and the files are removed before that record.
- **Fix:** the command reads the WAL from the backup's checkpoint to the first transaction after the time, and recovers to the last one before that. Its target is the record after that, exclusive: a model tester found that PostgreSQL reports the previous commit if the target is a commit itself. A bisection would be faster, but commit times do not ascend.
- **Cost:** that WAL is read twice. A hand-written `recovery_target_time` still behaves as PostgreSQL does.
- **Test:** `postgres.TestPostgresRestoreResolvesItsTargetOnce`.
