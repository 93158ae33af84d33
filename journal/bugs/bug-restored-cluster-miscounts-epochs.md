# A restored cluster misordered its skips, and could not restore its witnesses

- **Found by:** a model tester of the core.
- **Symptom:** a cluster continued the archive of one that had had an override. A lost site then outranked a later override although the clocks agreed, and empty witnesses refused every override.
- **Cause:** its first epoch was up to 12 days ahead of the clock, where skips are not ordered by time. It also counted every lower number as used, which exceeds a restored Raft index.
- **Fix:** the first configuration counts the lower numbers as skipped, and stores its distance from the clock, which every skip adds.
- **Test:** `topology.TestClockOrdersTheSkipsOfAClusterWhoseFirstEpochExceedsIt`, `provision.TestFirstEpochAheadOfTheClockCountsAsASkip`.
