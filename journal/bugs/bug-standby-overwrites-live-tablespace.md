# A restored standby replayed `CREATE TABLESPACE` in the live database's directory

- **Found by:** a model tester (`standby-restore-overwrites-live-tablespace`).
- **Symptom:** on the database's host, a standby from `postgres restore --standby` truncated a live table, which then returned 0 of 20,000 rows.
- **Cause:** `restore-wal` checked tablespaces only without `standby.signal`. Streamed WAL passed no check at all.
- **Fix:** `restore-wal` checks every recovery, and withholds from a standby a last record whose rest it cannot read yet. `--stream-from` adds a connection option, for which `postgres serve` ends the stream before such a record unless the replica has replayed it. The standby then gets it from `restore-wal`, and streams again. A search of the WAL at restore time, as proposed, would miss every later statement.
- **Cost:** one reconnection for each `CREATE TABLESPACE`. A `postgres serve` of 0.4.0 ignores the option, and a standby that 0.4.0 prepared lacks it.
- **Test:** `postgres.TestPostgresRestoreWritesToNoDirectoryThatIsInUse`, `postgres.TestPostgresStreamingStandbyReplaysNoTablespaceThatIsInUse`.
