# A trim deleted the last copy of an emptied member's window

- **Found by:** [the seeded operator](../seeded-operator.md), seed 604.
- **Symptom:** a stopped member with a longer window lost its disk. A trim then deleted the other copies of that window. `check` reported `history_lost`, but the trim had not been refused.
- **Cause:** the others counted on a stopped member for its own window, by its last report.
- **Fix:** they keep that log [until the member has reported](../window-changes.md) after the trim. A node that is short of space releases it first. `trim` names the member and exits with 4.
- **Failed attempt:** a prototype let a silent member miss all of its own window. That was an ordinary hold, so a full disk dropped the member's whole claim although its disk was intact.
  It also missed a disk that was lost before the primary noticed the silence.
- **Tests:** `operator.TestTrimAfterAWipeKeepsTheWindow`, `sim.TestDeletionKeepsTheWindowOfAMemberThatHasNotReportedItsEmptyDisk`, `sim.TestLogThatAwaitsAReportIsReleasedBeforeAHoldIsDropped`.
