# `setup --apply` could block every commit

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** Its reload applied an edit of `synchronous_standby_names` that the operator had not reloaded.

**Cause.** Only an edit that required the receiver counted. By reading, raising `synchronous_commit` would also block, if that list named a standby that is gone.

**Fix.** Any difference between the files and the running value stops the corrections. The level is raised automatically only while the required standbys are connected.

**Cost.** None.

**Test.** `setup.TestAnyEditThatIsNotReloadedStopsTheCorrections`, `setup.TestCommitLevelIsRaisedOnlyIfTheRequiredStandbysAreConnected`
