# The fence judged a replica by the default name

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** With `attach --application-name`, the `pre_promote` line that `setup` prints refused each failover.

**Cause.** Only the old primary was judged by the name that the log stores.

**Fix.** Both are.

**Cost.** None.

**Test.** `TestPostgresFenceJudgesTheReplicaByTheAttachedName`
