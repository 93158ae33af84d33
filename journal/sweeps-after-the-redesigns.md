# Sweeps after the redesigns of windows, archive facts, disk IDs and the fence

| Check | Commit | Result |
|---|---|---|
| 12,000 seeds from 27020000 | `b2ee333b` | Two failed, both through the product: [a last copy left with an unreported member](bugs/bug-unreported-member-leaves-with-last-copy.md), and [the status omitted held log](bugs/bug-status-omits-log-awaiting-baseline.md). Both are fixed, and their plans stored. None failed for lack of progress. |
| 4,000 seeds with an archive, from 27040000 | `b2ee333b` | None failed. |
| 12,000 seeds from 27050000 | `fe01cbe7` | [One failed](bugs/bug-windows-change-between-power-cuts.md), and was [fixed later](bugs/bug-empty-account-passes-for-a-lost-disk.md). |
| 4,000 seeds with an archive, from 27070000 | `fe01cbe7` | None failed. |

On 32 cores that other work shared, the first two took 240 and 93 s.

Before that, each group of fixes had an independent model tester, who read the code and tried the likeliest break on real processes. Every one of them found a loss or a wrong answer that the author's tests and sweeps had missed,
and several were regressions of the redesign itself: deleting an old rule had also deleted a case that it covered. So before a rule is deleted, list the losses that its tests guard against, and give each a test under the new design.

## Before release 0.4.0

New seeds from 27400000, on the build with writers' fences and consumers.

| Sweep | Seeds | Failed |
|---|---|---|
| `TestSeeds` | 12,000 | One: the checker did not count a flipped bit in an unsaved segment as a cause of loss |
| With an archive | 4,000 | Two: [a log was emptied](bugs/bug-truncation-empties-a-commit-set-log.md), and an override halted its appointee, which is a known issue |
| Many logs | 500 | None |

After the last change of the product, at `d45742bd`, 12,000 further seeds from 27500000 passed, and so did 4,000 with an archive.
