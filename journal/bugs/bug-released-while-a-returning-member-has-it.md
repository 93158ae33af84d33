# Log of a returning member was called released

**Found by** a model reviewer of the simulator's checks, and a model tester on real processes.

**Symptom.** A removed node was taken back while it was cut off. Reads of records that its window covered said `released`, and succeeded once it had joined.

**Cause.** The primary took every member that was added in its term for empty until its first report.

**Fix.** Only a name that has never been a member's counts as empty. Any other may have all that its windows cover, so such a read is `unavailable`.

**Cost.** Until that member reports, reads of old log that no longer exists are `unavailable` too.

**Test.** `sim.TestLogOfAReturningMemberIsNotReleasedBeforeItReports`, `history.TestNodeIsNotCompleteByADirectoryThatPrecedesANewMember`.
