# A trim deletes the last copy of an emptied member's window (open)

- **Found by:** [the seeded operator](../seeded-operator.md), seed 604.
- **Symptom:** a stopped member with a longer window lost its disk. A trim then deleted the other copies of that window. `check` reported `history_lost`, but the trim had not been refused.
- **Cause:** the others count on a stopped member for its own window, by its last report.
- **Why there is no fix:** every running process has the same state whether the disk was emptied just before the trim or just after it, and in the second case the trim is right to delete.
- **Failed attempt:** a prototype let a silent member with its own window miss all of that window, so the others kept what they had of it. The simulator's scenarios of windows and holds passed, but the marked test, which waits for the trim's release, failed.
  It was not kept. No trim or window would free space while that member is stopped, so the other disks would fill sooner by the size of their windows. Its hold is then dropped, which loses part of its window although its disk is intact.
  It also misses a disk that is lost before the primary notices the silence.
- **Test:** `operator.TestTrimAfterAWipeKeepsTheWindowOrShowsItsLoss`, expected to fail if the member has not reported.
