# The simulator's random streams and plans

## Problem

One random stream fed about 280 draws. A further message or disk request in the product shifted every later number, so each seed got other faults.
A failed seed replayed on its own commit only, and an unrelated change could move a rare failure into the seeds that CI runs.

## Options

| Option | Result |
|---|---|
| Pass a stream to every draw | About 280 edits, and a new draw can still pick the wrong stream. |
| A current stream, which the scheduler sets | Chosen. A step uses its host's stream, an action its own, and an event without a process that of the code that scheduled it. Only the network, the disk and wake-ups name theirs. |
| Store a failed seed | A new fault or parameter changes what it draws. |
| Store its plan | Chosen: the parameters, and each action's name, time and seed. |
| Store each action's targets too | Most are roles, such as the primary, which depend on the run. The action's seed selects the same role. |

Faults that are aimed at a proposal or a commit are drawn in advance too, by the index of that milestone.

## Results

600 seeds, before and after, on nearly the same product:

| | One stream | Separate streams |
|---|---|---|
| Notable states that were reached | 155 | 156 |
| Sum over the states of the seeds that reached each | 29,009 | 28,848 |
| Steps | 20.6 million | 21.4 million |

One state differed by more than two standard deviations: "witness returned with its first disk", with 160 and 125 seeds. Chance alone gives several among 155.

The first two stored plans come from 2,781 seeds with [disk IDs](disk-id.md) reverted. Both then wait for an override, and pass with them.

## Limits

- A plan fixes the faults, not the timing. A race of microseconds still needs a scenario.
- A change that adds or removes an epoch moves the later aimed faults to other milestones.
- Scenarios have no plan. Their seeds still vary with the product's messages.

The new numbers exposed one wrong scenario. `TestRecoveryKeepsTheLogBeforeDamageThatNoPeerCanRepair` assumed that its flipped bit damages one batch, but in the doublewrite file it damages all that the file holds.
It had failed under seed 144 of the single stream too.
