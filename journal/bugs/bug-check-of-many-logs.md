# `check` was critical during routine changes, and passed a pattern whose log was down

**Found by.** An independent model tester, on 17 real processes with 103 to 223 logs and six busy cores.

## False critical findings

**Symptom.** `check` ran in a loop. It was critical in 8 of 12 runs during creations, 4 of 15 during deletions, and 8 of 24 during moves and a rebalance.

**Cause.** A round is no snapshot, and each of those changes leaves its log without a confirmed primary for a moment. With one log that is rare.
With many, some log is nearly always in that state during a bulk change.

| Option | Why not |
|---|---|
| Lower the severity while the record shows a switchover, a first term or a deletion | A change that is stuck would never be critical. The record also shows nothing once the switchover is committed. |
| Repeat the whole check until it passes | Each round finds another log in its switchover. |
| **Collect again, and replace only the statuses that accepted no writes** | Chosen. A healthy cluster costs nothing more, and an outage is reported 2 s later. |

A log that a later round lacks counts as deleted only if the witnesses' leader has all logs. `status`, the dashboard, and a check of `default` alone still show one round.

**After.** No critical finding in 13, 29 and 30 runs. A replica that is joining is still a warning, as a joining standby of `default` is.

**Tests.** `admin.TestCheckPassesLogsThatSwitchOverInTurn`, `admin.TestCheckReportsAnOutageThatLasts`, `admin.TestCheckOmitsAVanishedLogOnlyIfTheLeaderHasAllLogs`.

## A pattern after a loss of the witnesses

**Symptom.** The witnesses were restored while every replica of one log was down. `check --log 'r*'` graded only the matching logs that the witnesses knew,
and a pattern for that log alone was said to match nothing. Plain `check` warned of the nodes, through `default`.

**Fix.** A witness's status says when a silent node may have a log that it has lost. A check of a pattern then has the warning `logs_unlisted`.

**Test.** `fault.TestEmptyWitnessesGetBackEveryLogAndBothThatHadOneName`.

## Trims ahead of an operator's change

While a primary is frozen, each trim holds its log's queue at the witness for a second. With 12 and 40 looping `trim` commands, `policy set` took 1.4 to 2.6 s,
since most of those trims were already done. Trims that all take effect can fill the queue, and a change that times out there goes to its end again.
Trims now pass a queue of their own first, so at most one is ahead of another change. Overrides never queued.

**Test.** `admin.TestOperatorChangeWaitsForAtMostOneTrim`.
