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

A node stops keeping unconfirmed log at twice the free space at which a hold is dropped, and no hold is dropped while it has such a segment to release.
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

## The simulator's checks

- One disk fault used to explain every later recorded loss. Now each record needs a cause: a fault destroyed that record on a disk that has not had it since, a destroyed disk's
  last report may still list it, or it went at a limit or with a permission. `TestEarlierDiskFaultExplainsNoLossOfOtherLog` plants a false loss after a wipe.
- A wiped disk no longer excuses a later trim or shorter window that deletes the last copy.
- Ending the only window that outlasts a trim needs a permission, whichever member still stores the segment.
