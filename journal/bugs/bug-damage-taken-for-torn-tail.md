# Recovery cut off a damaged last record without a word

**Found by** a model tester that checked a record of requests against the promises.

**Symptom.** The commit set was killed just after an acknowledgement, and that record was damaged on each of its disks. The next append got the same offset, and `check` was OK.

**Cause.** The manifest's saved point trails by a second, and any invalid bytes after it were erased as a torn tail.

**No fix can keep a record of the last flush.** A crash may leave anything in a block that was being written, so the same bytes result from an unfinished write and from damage to a finished one. Only a second flush for each commit could tell them apart. Waiting for an override whenever all members have a torn tail would stop the restart after an ordinary power cut.

**Fix.** Recovery first repeats itself, so a transient read fault cuts nothing. It then copies the invalid bytes of the segment, the journal or the doublewrite file to `log/torn-*`, and logs a warning. If the node follows a primary, that one's log decides. If it leads, `check` reports `torn_tail` until the file is deleted.

**Rejected.** Correcting one bit from the page's CRC. One torn page in 130,000 would pass as corrected, and the batch's CRC has the same polynomial, so a reader would get wrong bytes.

**Still open.** A last flush whose final block reads as zeros is cut without a report, because any kill between two writes leaves the same bytes. `TestLastBatchWhoseLastBlockIsZeroedIsReported` is expected to fail. For earlier flushes, see [bug-damage-before-later-flush.md](bug-damage-before-later-flush.md).

**Cost.** A power cut of the whole commit set during a write can leave a warning that an operator must clear. A write that the device lost entirely leaves no trace.

**Test.** `TestDamagedLastBatchIsKeptAndReported`, `TestTornTailIsReportedUntilItIsDismissedOrDeleted`, `TestRecoveryCutsNothingAfterATransientReadFault` and `TestCheckWarnsOfATornTail`.

**Now under "Limits".** An independent model tester checked the argument against the code, and corrected three claims of the first wording. The window is about a second, not at most one, since the saved point waits for queued
disk requests. A mark written at once would shrink it to about one flush, so its existence is inherent and its length is a choice. And a second flush doubles the disk's time, not the whole latency.

**The idle mark.** A primary now writes a mark at its first tick after 10 ms without a flush, or 20 flush times if that is longer. Ticks of an idle primary are 60 ms apart, so the window is 10 to 70 ms instead of a second.
Standbys keep the second: the primary's mark alone makes its log the longest, and damaged, so the witnesses wait for a repair. A kill directly after the acknowledgement still loses the flush.
It costs one more write of the primary's journal for each append that is followed by such a pause. `TestSharedJournalIsTheOnlyFlushOfAQuietLog` now counts two syncs for each.
`TestDamageToTheLastFlushOfAnIdlePrimaryIsNoTornTail` shows the mark.

**Also rejected.** To take an invalid page for damage whenever the kernel has not rebooted. It would cover a kill, but not the power cut that makes damage likely, and a disk can lose power while its host runs.
