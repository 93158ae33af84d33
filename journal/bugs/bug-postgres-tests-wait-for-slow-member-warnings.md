# PostgreSQL tests waited for warnings of a slow member

**Found by.** A model that ran the tests on a heavily loaded machine.

**Symptom.** `TestPostgresFenceAndStatusCoverTheDefaultsOfDatabasesAndRoles` was stuck once. Under load it took 82 to 100 s instead of 13 s.

**Cause.** It waits six times for `epochlog check` to exit with 0. On a busy machine, `check` rightly warns that a member's disk or link is slow, and timed waits showed that each such warning lasted for over 30 s. The stuck run's output was not kept, so this is its likely cause only.

**Fix.** That wait now accepts warnings of a slow member, and no others. The product is unchanged.

**Test.** Every test that calls `awaitCheck` with status 0.
