# A replica that was 30 s behind showed a lag of 120 ms

- **Found by:** a model tester of the connectors.
- **Symptom:** while `postgres serve` read slowly from its node, `status` and `epochlog_postgres_replica_lag_seconds` showed only the node's own lag.
- **Cause:** the lag had marks only for WAL that was sent. The replica replayed that at once, and WAL that the stream had not read had no age.
- **Fix:** while the node has saved records after the last one read, that record's append time bounds the age.
- **Test:** `walsender.TestLagIncludesSavedWALThatTheStreamHasNotRead`.
