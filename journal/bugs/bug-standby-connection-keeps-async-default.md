# A standby's connection kept an asynchronous default through its promotion

[The fence now passes only on proof](../postgres-fence-proof.md), which replaces the design below.

**Found by.** A model tester of the clients and connectors.

**Symptom.** `status` said that commits wait, and a `COMMIT` of such a connection returned after a fence.

**Cause.** Only the primary's backends were tracked, and a new timeline cleared the state.

**Fix.** The log keeps each such default, with the time of its correction. The fence, and the first check of a new timeline, count the backends that started up to 10 s plus `recovery_min_apply_delay` after it. A start time comes from `pg_stat_activity` or `/proc`, or else is the server's.

**Cost.** Away from the standby's host, and without `pg_read_all_stats`, every connection of that role or database counts, if the standby has not restarted since. A standby that took longer to replay the correction is not covered.

**Test.** `TestPostgresStandbysConnectionKeepsACorrectedDefault`
