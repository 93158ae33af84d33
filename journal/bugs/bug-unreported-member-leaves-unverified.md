# A member without a report left before the other copies were verified

**Found by.** Reading the guard for last copies, and then a scenario.

**Symptom.** n5 and n6 keep a long window. n6 stops, and the others restart without their ledger. A segment of n5 has damage that no read has found.
`standby remove n6` completed after 10 seconds, and took the only intact copy.

**Cause.** The guard assumes that a member without a report has all log. But the request for a verification, and the test for its end, used the
member's reported ranges, which were empty. So every copy counted unread.

**Fix.** `getPossibleLog` gives the guard and the verification the same assumption.

**Cost.** The removal of such a member makes `sync_standbys` + 1 members, and those with windows of their own, read all their log.

**Test.** `sim.TestUnreportedMemberWithTheOnlyIntactCopyIsNotRemoved`, `sim.TestUnreportedMemberLeavesOnceItsSuccessorIsVerified`
