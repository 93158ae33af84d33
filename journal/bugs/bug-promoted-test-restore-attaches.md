# A test restore displaced the database after one more promotion

**Found by.** A model tester of the clients and connectors.

**Symptom.** Started as a standby and promoted, it attached without a fence, and its `DELETE` was saved.

**Cause.** Only the server's last timeline was judged, which followed the copy's own shutdown.

**Fix.** Each timeline after the log's, or after the fenced one, must qualify.

**Cost.** None.

**Test.** `TestPostgresPromotedTestRestoreDoesNotDisplaceTheDatabase`
