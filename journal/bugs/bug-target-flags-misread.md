# `--target-lsn` ignored trailing text, and `--target-time` refused ordinary times

- **Found by:** a model tester, as a DBA.
- **Symptom:** `3/1A00 0138` was read as `3/1A00`. The time as PostgreSQL's log prints it was refused.
- **Cause:** `pglogrepl.ParseLSN` scans a prefix, and the flag took only numeric zones.
- **Fix:** the whole text must match. Zone names and unique abbreviations are accepted. `CST` and the like count only as this host's zone, and `UTC+3` and the repeated hour of a change to winter time are refused.
- **Cost:** none.
- **Test:** `restore.TestParseTargetFlagAcceptsOnlyAUniqueTime`, `postgres.TestPostgresRestoreWritesToNoDirectoryThatIsInUse`.
