# A trim deletes the last copy of an emptied member's window (open)

- **Found by:** [the seeded operator](seeded-operator.md), seed 604.
- **Symptom:** a stopped member with a longer window lost its disk. A trim then deleted the other copies of that window. `check` reported `history_lost`, but the trim had not been refused.
- **Cause:** the others count on a stopped member for its own window, by its last report.
- **Why there is no fix:** every running process has the same state whether the disk was emptied just before the trim or just after it, and in the second case the trim is right to delete.
  Refusing or deferring each trim while such a member is silent would cover a long absence, but lets one stopped member fill the other disks, and still misses a disk that is lost between a report and the trim. It was not built.
- **Test:** `operator.TestTrimAfterAWipeKeepsTheWindowOrShowsItsLoss`, expected to fail if the member has not reported.
