# A store that did not answer delayed `check` for every 16 databases

- **Found by:** a model tester of the base backups.
- **Symptom:** `check` printed nothing for at least 10 s, the time after which a monitoring system commonly kills it. Its other findings were lost with it.
- **Cause:** each request had a timeout, and the whole had none.
- **Fix:** all logs share one deadline, `--backup-timeout`. Those that miss it are one finding.
- **Test:** `postgres.TestPostgresBackupsOfNamedLogsInS3`.
