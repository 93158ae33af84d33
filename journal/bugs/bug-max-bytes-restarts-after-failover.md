# A new primary accepted another max_bytes

- **Found by:** a model tester of recorded histories.
- **Symptom:** after a switchover to a node that still copied its history, a log grew from 16 to 31 MiB at a limit of 16. `consumer list` showed 130 B for a hold of 57 MiB.
- **Cause:** both were measured from the start of the local log.
- **Fix:** the planner also knows from where the standbys have untrimmed log, and the sizes use that. A standby with its own window does not count, so the limit errs on the side of accepting.
- **Cost:** one pass over the standbys for each plan.
- **Test:** `sim.TestPrimaryThatStillCopiesItsHistoryCountsAllOfIt`.
