# One account of what must be kept, and who has it

## The problem

Twelve reproductions by model testers had one cause. `retention.Decide` knew the ranges, but five other places answered the same question from less:

| Place | What it read |
|---|---|
| The wait for `sync_sites` | Each member's flag `Complete`, which says nothing about the log after that member's end |
| `check --assume-lost` | Which processes run |
| The recovery plan | The appointee's lag |
| `MayLeave` | The policy's window, without the consumers' hold |
| `findOwed` | The windows, without the consumers' hold |

## The design

- **On the primary,** the consumers' hold is a claim like an `until_trim` window. It is owed, so it can be unavailable and lost. The archive keeps it, and `MayLeave` counts its copies.
  It needs no baseline, because a consumer starts at a retained record.
- **For an operator,** `retention.Reports` holds the nodes' statuses, and gives both the evidence for a change and a `Coverage`. The simulator had its own copy of the evidence rules, and now calls the same code.
- **Without a primary,** a standby reports three fields of its last directory as `last_plan`: the epoch, the absent log and the held offset. A restarted one has none, and the answer then errs toward naming too much.

Nothing here changes what `topology.Apply` computes. The holds enter the evidence through `Copy.Held`, so all of it works before `upgrade finalize`.

## Options

| Option | Why not |
|---|---|
| Let the primary compute the answers | The recovery plan is needed exactly when there is none. |
| Add the hold to `Assignment.Windows` | Each member would then *miss* that log, and be charged with it against `max_hold_bytes`. |
| Lower `Copy.PolicyStart` to the hold | Two starts cannot be merged: one bounds a position, and the other an offset. `Apply` would also have needed a gate. |
| End the hold of a consumer whose next record is lost | The nodes would then release the intact records after the gap, which a reset can still reach. |
| Leave a member's own window out of the prediction | `continues` says that nothing is lost. |
| Omit a member that has any damage, as the evidence for a removal does | One bad segment would make a whole site look empty, for ever if no repair exists. |

## Wrong guesses

- I expected the prediction's ranges to match the disks by position. A window in bytes can start inside a batch, so the simulator compares offsets, which is what an operator sees.
- Selecting a hold from "all log" and intersecting that later keeps the other set's offsets, so a hold inside the survivors' logs looked uncovered. Each part is selected by its own offsets.
- The simulator's comparison then found three errors in the new code, each within a few hundred runs. A node's memory of a replaced archive counted as a copy.
  The primary's view of a node that did not answer listed log that this node had released since. And [a window was measured from an end that an override had given up](bugs/bug-window-measured-from-abandoned-end.md).

## What the random runs find

Each fix was reverted alone, and `TestRandomFaultsWithSlowCopies` run from seed 1:

| Reverted | First failing seed |
|---|---|
| The wait for `sync_sites` counts a lagging standby | 10 |
| The coverage ignores consumers | 16 |
| Plans and predictions name no missing history | 7 |
| A removal ignores the consumers' hold | 22 |
| Held log is not owed | 16 |
| The archive expires held log | 12 |

The seeds are from several stages of that sweep. At first it missed the first and the fourth: the checks counted all that a wiped disk once had as a copy, since "nobody may know of that fault yet".
The release before a verification is found by its scenario only, not by 500 seeds of `TestSeeds`.
