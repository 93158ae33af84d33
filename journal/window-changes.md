# When a change of a window applies to a silent member

## The problem

Three bugs had one cause: a member's last report was taken for its present state, across a change of the windows.

| Change | The silent member | Result |
|---|---|---|
| A trim | had lost its disk | The others [deleted the last copy](bugs/bug-trim-after-unreported-disk-loss.md) of its window. |
| A longer window | released log by its former one | [A false loss](bugs/bug-window-grows-while-members-are-cut-off.md) was recorded. |
| A longer window | lost its disk, and the others their ledger | No loss was recorded. |

The rule is now that a change applies to a member once it has reported in that epoch.

## Trims and shorter windows

Until that report, the log of the member's own window is *unconfirmed*, and the other nodes keep it.

| Option | Why not |
|---|---|
| Refuse the trim | An application could not trim while a standby is down, and a full disk needs the trim. |
| Let a silent member miss its whole window | It misses a disk that is lost before the silence is noticed. And a full disk then drops the member's hold, which loses log although its disk is intact. |
| Keep the log until the member's epoch is that of the last trim | A member whose reports take longer than the time between two trims would stop all release. |
| **The report has its trim offset, and the nodes keep the log from there** | Chosen. It needs no state in the configuration or the primary. |

The log also stays unconfirmed [until the member has read its copy](bugs/bug-trim-trusts-unread-copy.md).

A node stops keeping unconfirmed log at twice the free space at which a hold is dropped, and no hold is dropped while it has such a segment to release,
or for 1 s after that. Without that second, 1 of 30 seeds dropped the hold between the node's report of the release and the return of the space.
Only that node releases it. Before, a shorter policy made an ordinary hold of this log: in `TestLogThatAwaitsAReportIsReleasedBeforeAHoldIsDropped`, one full disk made every node release it.
A longer window still makes an ordinary hold, because the member may really have released that log. `LengthenedEpoch` tells the two apart.

## Longer windows

| Option | Why not |
|---|---|
| Add the log of silent members to the one absent set | Their own windows are then not owed it either, and its loss is missed if no report survives. |
| Record a possible loss whenever an unknown member returns empty | An override drops the ledger, and the hosts of the lost site return empty. Each such recovery would name released log as lost. |
| **Absent log for each window, and the silent members' reports in the baseline** | Chosen. |

- A new window is owed only what a confirmed holder has, or what is already lost. A former window stays in the baseline while it is owed more.
- The common absent set stays, and each window lists only the difference. That is empty unless a member is silent, and stored data needs no migration.
- The baseline has the last report of each silent member that may have log which a window is not owed. Any primary compares the member's next report with it.
  That costs one epoch when the member returns, which its log needed anyway.

What is left is under "Limits" in the README: if no report exists when the window is set, a member that released the log and one that lost it leave the same disks.

An independent model tester checked that argument, and it holds:

- It concerns only log that had left every former window, which the member was free to release. The baseline still owes a former window its log without any report.
- Storing each report with the witnesses would not decide it, because the member may release more after its last one.
- Refusing the longer window until the member reports would save none of that log, and the others would go on releasing theirs.
- Recording a loss whenever such a member returns empty would be a wrong answer whenever it had released the log.

## Four failures of earlier sweeps

Their commits no longer exist, so each was traced from its description, and reproduced on today's code.

| Failure | Cause | Fix |
|---|---|---|
| The guard took a member's report of an earlier epoch for all that it had. | Product, and a current report had the same fault. The guard counted only what the member had copied so far. Ending its window then released the rest, which the others kept only for it. | It counts all log in the window that a reachable holder has. `sim.TestShorterWindowIsRefusedWhileTheOthersKeepItsLog` |
| The guard measured a shorter window from that member's own end of the log. | Product. A member's idea of the primary's end may be 500 ms old, so a size passed that no longer covered its first segment. | It measures to the highest end of any report. `topology.TestChangesKeepTheLastCopy` |
| The archive ended with a hole of 52 bytes, without a record. | Product. That is a term's start marker, left out by an object from a detached range. No read crosses the hole, and `check` is critical. The nodes held no hole without a record, so they released the only log that could fill it. | They hold one that the uploader has found and a holder has. `retention.TestArchiveHoldsAHoleWithoutARecordThatANodeCanFill` |
| A node released a damaged segment, and the check counted a last copy. | The check. It finds a flipped bit by reading the file, which a start may have deleted already. A counter showed that in 5 of 2,000 seeds. | It remembers the damaged segments. |

The third is reproduced in the uploader and in `Decide` separately, and the fourth only as far as the miscount. If every copy of such a marker is destroyed, a read of the archive still stops there.

## The simulator's checks

- One disk fault used to explain every later recorded loss. Now each record needs a cause: a fault destroyed that record on a disk that has not had it since, a destroyed disk's
  last report may still list it, or it went at a limit or with a permission. `TestEarlierDiskFaultExplainsNoLossOfOtherLog` plants a false loss after a wipe.
- A wiped disk no longer excuses a later trim or shorter window that deletes the last copy.
- `TestRandomChangesOfWindows` changes windows far more often than an ordinary seed, under the faults that silence or empty a member. Three in four of its seeds set a baseline.
- Ending the only window that outlasts a trim needs a permission, whichever member still stores the segment.

The new sweep found older faults of the guard, in 2 of 5,500 seeds. Their plans are stored.

| Fault | Fix |
|---|---|
| The archive counted as the successor of a member's whole window, although it claims nothing before its start. A node that was about to release the older log counted as its copy, and the member left with the last. | Log before the archive's start counts only if the archive has it. `topology.TestArchiveTakesOverNoWindowBeforeItsStart` |
| A process of the commit set counted as a copy of all log after its saved point. That is 0 in a new primary, which had yet to copy the history. | It counts from the end of its log. `topology.TestChangesKeepTheLastCopy` |
| The same primary had no ages of the log, and reported 0 as the latest start of an age window. That was the first guess for its seed, and wrong, but without a successor it hides a loss too. | That bound is no earlier than its own log, and is its end while it is stale. `history.TestLatestStartOfAnAgeWindowAllowsForUnknownAges` |
