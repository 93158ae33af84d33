# The page of all logs misled

**Found by** a model tester, with 300 logs.

| Symptom | Cause | Fix |
|---|---|---|
| After a node was killed, healthy disks were blamed. | One long flush of a spare passed for the reason of a remote stand-in. | No disk is blamed while a lost local node explains the stand-in. |
| A finding for many logs gave one log's hold, and an override of `default`. | The merged finding kept one log's values. | The holds are summed, and an override names `"*"`. |
| The page stayed green for over 10 s after a node froze. | A sample was current for 15 s, whatever became of the next. | It ends once the next has run for 3 s, or twice as long as the last. |
| Without a witness, 167 of 302 logs were "all". | The wording ignored that the list may be incomplete. | "all N known logs", and "at least N". |
| A node that was being added was unreachable, with the advice to remove it. | Each log reported its blocked move. | The report of all logs has only the finding of `default`, and the state "not joined yet". |
| A new tab said that the link was used. | The session is stored for one tab. | The tab asks the others of its origin. Local storage would outlast the dashboard, and reach the next program on that port. |
| Words broke on a phone. | The table inherited `overflow-wrap`. | It scrolls. |

**Cost.** A slow disk is named only once no local node is lost.

**Tests.** `admin.TestSlowDiskBehindARemoteStandInIsNamed`, `admin.TestMergedFindingCoversAllOfItsLogs`, `admin.TestLogsAreCheckedWithoutWitnessesOrPrimaries`,
`admin.TestNodeThatIsBeingAddedIsNoFaultOfOtherLogs`, `dashboard.TestOverviewIsNotCurrentWhileASampleHangs`, `dashboard.TestPageOfAllLogsLinksToEachLog`.
