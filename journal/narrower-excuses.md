# Narrowing the simulator's excuses

## The problem

Each excuse for a loss had been added after a failing seed, and several were wider than their reason. A review by reading listed them.
The five tests of `test/sim/excuses_test.go` plant a fault beside an excuse. Each run passed the former checks, and fails the present ones.

| Excuse | Was | Is |
|---|---|---|
| A release of the archive's hold | Any release whose ranges ended before its offset excused all unarchived log | Only one whose plan said that the archive's end is unknown. That was 1 of the first 100 seeds with consumers |
| A member with its own window has lost its hold | All log that lost its last copy meanwhile | The segments that this window reaches |
| A lack of space | One small or filled disk ended the checks of emptied and flipped windows, and allowed any dropped hold, for the whole run | Only a node whose free space fell below the product's own margin, at the highest write rate of the run, may delete early. A hold may be dropped only after some node did |
| An override | No check of history applied to any log before it | They apply to all that its appointee has |
| `--trust-disks` for a destroyed member, and `--allow-data-loss` for a destroyed node of another log | They started a new saved log, so they could lose anything | They must lose nothing. The first occurs in 45 of 600 seeds |
| A canceled drain | Whenever a removal was pending | In `default`, only if the other members cannot form a commit set |
| `sync_standbys = 0` | No disk was lost in such a run | Disks outside the commit set and its proposals are lost and rolled back |

## What stays, and why

- **An age window excuses all log.** I first limited it by the true clock. Seed 53 with many logs then recorded the loss of records older than the member's 3 s, after the nodes had restarted. A node may underestimate an age, so it reports too much, which is the safe side.
- **No bit flips with `sync_standbys = 0`.** A standby can become the only member of the commit set before anything reads that bit.
- **Drains in other logs** are still canceled for any pending move: a drained node gets no new replica, and the checks do not model which node a move needs.
- **The log of a rejoined member, an unreported copy, and a cut at a flipped journal entry** were already limited to those very ranges. The hand-over of a window follows the command that `status` prints.

## Result

About 2,800 new seeds of the random runs found no fault of the product. Two failed. In one, my narrower rule for drains had missed a named log on a leaving node, and was corrected.
The other was in the new check of predictions, which its author has since reworked.
