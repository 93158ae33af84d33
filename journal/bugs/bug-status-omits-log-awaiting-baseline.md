# The status omitted log that the nodes kept until the baseline was committed

- **Found by:** the simulator's check `holds`, in 1 of 12,000 seeds (27030746).
- **Symptom:** the primary kept 8,001 bytes outside its windows, and the largest `HELD` was 6,398. The finding for the member that caused it said "no log is held". No log was lost.
- **Cause:** a member that needs a resync has no hold. But the nodes keep the log that its windows miss until the [baseline](../window-changes.md) says that they are owed it,
  or its loss could not be recorded. `Decide` added that log to `KeepFrom` and to no assignment, so the status could not count it.
  That usually lasts for one commit. In this seed a window changed just before the witnesses lost their majority.
- **Fix:** `Assignment.AwaitingBaseline` has that log, the member's `HELD` counts it, and the finding `needs_resync` says what it waits for. No decision reads the new value.
- **Rejected:** adding it to `Assignment.Held`. That also feeds the guard's evidence and the limits of holds, and only the status was wrong.
- **Tests:** the stored plan `TestSeeds-27030746.json`, `history.TestMemberThatNeedsAResyncIsChargedWithLogThatAwaitsTheBaseline`,
  `admin.TestFindingOfAStandbyThatNeedsAResyncAgreesWithItsHeldBytes`.
