# Two inputs were accepted and ignored

- **Found by:** a model tester of the clients and PostgreSQL.
- **Symptom:** `postgres restore --target-time '0001-01-01 00:00:00+00'` restored the whole log. An HTTP read with `previous_term` and no `from` was served without a check for divergence.
- **Cause:** that time is Go's zero value, which means no target. A term is compared only at the offset in `from`.
- **Fix:** both are refused, and the error names the parameter.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `postgres.TestPostgresRestoreCommand`, and the invalid queries in `internal/node/httpapi/read_test.go`.
