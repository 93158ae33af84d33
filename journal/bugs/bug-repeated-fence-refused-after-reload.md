# A reload of a fenced primary makes a repeated fence refuse

Fixed since [the fence passes only on proof](../postgres-fence-proof.md), which replaces the design below. A reload cannot change a pinned server. For any other the refusal is right, since it may have changed twice. Test: `TestPostgresRepeatedFencePassesAfterAReloadThatChangedNothing`.

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** A fence succeeded, a `COMMIT` waited on the old primary, and a reload changed nothing. The next fence failed with `unverified`, also after that server had stopped. Nothing was lost.

**Cause.** After a reload, the server's settings say nothing about WAL that the log lacks, and a fenced timeline can never catch up.

**No safe fix.** `pg_conf_load_time()` shows only the last reload. So one that changed nothing looks like two between which commits returned without the log, and the WAL does not record whether a commit waited.
Passing the repeated fence would lose those commits again, as [before that rule](bug-fence-trusts-check-across-a-gap.md). The message names the remedy: `fence --lift`, after which the receiver saves that WAL.

**Test.** The marked `TestPostgresRepeatedFencePassesAfterAReloadThatChangedNothing`
