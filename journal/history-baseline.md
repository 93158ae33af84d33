# What the windows are owed, stored by the witnesses

> **Partly replaced.** [window-changes](window-changes.md) gives each window its own absent log, and ends the limit below. It also traces the four failures that were left.

## The problem

At 12a52cf, 38 of 100,000 new seeds failed. In 12, a window had lost log and no loss was recorded, and in 3 a loss was invented. The check also had two
exemptions: the next primary's disk had refused the ledger, or the window was set before its only holder reported.

The cause was the choice in [one account of history](one-account-of-history.md): the owed log was a value that each primary passed to the next, in the ledger.
A wiped, old or full disk breaks that chain, and one break is for good. Each earlier fix had made one link stronger. The last made every
candidate for the commit set wait for a write of `node.json`.

## Options

| Option | Why not |
|---|---|
| Every member stores the owed log, and a new primary takes the union | A narrower exemption, but still one. Several seeds wipe every disk in turn. |
| One start offset for each window | What exists when a window is set has holes. And it needs a report from everyone, which a dead member prevents. |
| The operator's change carries the holders' reports | A release between the survey and the commit would be a loss. |
| Count a silent holder's account as owed, and forgive what it turns out to have released | A primary that misses the forgiving invents a loss, without any disk fault. |
| **A baseline in the configuration, which the primary only corrects** | Chosen. |

The baseline has the windows to which it applies, and the log that was absent then. All else that they cover is owed, so a primary needs no memory.

- `Apply` keeps a window in the baseline while some window includes it. So a shorter window costs nothing, a longer one keeps the old until it has its own, and a new cluster starts complete.
- The primary proposes `set_baseline` when a window is missing from it, or a holder turns out to have absent log that a window covers. It waits for no silent holder.
- Until then, the nodes keep that log even for a member that needs a resync. Otherwise it could go before anything says that it existed.
- A holder that returns without log of its last account has either released that under its earlier window, or lost it. Log is released from the start only, and a report has the last
  epoch in which the disk was empty. That tells the two apart. The same goes for the account of a removed member.
- The start of a window is a lower bound, and a loss needs an upper one. An age window is shortened for this by 1/16 and 2 minutes: twice the error of the index of ages, and of a restart.
  Log that the current primary has seen is judged without that margin. A standby also sends its ages when it attaches, in case the primary's disk had old ones.

It costs one epoch after a window has grown. It saves the candidate's write, and both exemptions are gone from the check.

## Sweeps

| Commit | Seeds | Failed | With an archive | Failed |
|---|---|---|---|---|
| 12a52cf | 100,000 | 38 | 8,000 | 0 |
| the baseline, without the exemptions | 36,000 | 6 | 4,800 | 2 |
| 279aafb | 56,000 | 5 | 5,600 | 0 |

Other faults of the product that they found:

| Fault | Fix |
|---|---|
| A restarted primary cut every account at its own saved point, which can be 0, and read that ledger back. Silent members then had nothing: `released`, `complete`, late reads. | Only its own account is cut. |
| That account then ended at 0, and the next primary added all later log to it, by the invariant. It released the last copy of that member's window. | No account ends before its log starts. |
| A joining member that had never reported was taken for empty, though an earlier primary may have sent it log. | The ledger has where its log can start. |
| A member that needs a resync flushed log that it had not acknowledged yet, which was called released. | That log is pending. |
| Damage in an unfinished segment was not reported, so the others released their copies. | That segment is no copy until it is repaired. |
| The start of a segment, from a detached range, replaced a damaged whole one. That destroyed its intact batches, and no whole copy could be adopted later. | The log refuses it, and the node reports it as unusable, so nobody keeps it. |
| An empty standby never finished joining while no log after its start was known to be saved, and it was needed to save any. Writes never resumed. | It finishes at once. |
| A retirement counted the copies of the member's last report, which lacked what it had copied since. | It counts all of the window that the member could be copying, by evidence of the current epoch. |
| A silent member was removed with log after its last report, or with log that another's window lacked while no primary answered. | The guard assumes both. |
| The guard for a shorter window ended a range at a window's start, whose offset is only a lower bound. The range seemed to hold no record. | An upper bound. |
| Absent markers between two ranges made a read from the start skip the earlier one. | A gap needs a record. |
| After an override, a node measured its windows from its own, abandoned end. | It waits for a directory. |

Faults of the checks: a flipped bit counted as damage after its repair, inside the index, and beyond what the disk stored, and not at all in a segment that was saved later.
After an override that left no record, the archive was expected to have a segment. And when a power cut had made the witnesses forget a removal, the simulated operator
did not start the node that their status asked for.

## Later sweeps

| Commit | Seeds | Failed | With an archive | Failed |
|---|---|---|---|---|
| 80cc2de, before its rebase | 100,000 | 3 | 8,000 | 1 |
| 80cc2de | 120,000 | 1 | 9,000 | 2 |
| d519615, before its rebase | 102,000 | 6 | 15,000 | 1 |
| d4b6782 | 25,000 | 0 | 2,250 | 1 |

| Fault | Fix |
|---|---|
| A primary's start for an empty log moved back during the handshake, to before the standby's detached range. The standby took that for divergence, and later discarded its saved log. | The start is no earlier than in the Attach, and an empty log has not diverged. |
| Every node lost power just after the first reports, and the only holder was then wiped. No loss was recorded. | A first account is stored at once. That narrows the first limit below; one later seed had the same symptom. |
| The store lost the record of an expiry, and a window grew. The archive reported that log as missing. | An old hole that no window is owed expires. |
| The archive expired nothing while a trim was inside a hole. | The end of an archived range bounds the trim's position. |
| An override appointed the process to which a client was still connected. The client resent for ever with an offset beyond the log. | `expired` may lower the producer's saved offset. |
| A member copied log while its reports were delayed, and the others released it. After a window grew, it released that last copy. | Offered log is pending until the member's report reflects the order. Keeping every window on such a member saved the copy, but reads still said `released`. |

The simulated operator did not run `archive release` after an allowed loss, or append after a release that left the archive empty. Two scenarios were wrong at one seed each:
one deleted the archive's end instead of making a hole, and one counted the detach of a standby that reconnected late after a switchover.

Four single failures of those sweeps were never traced to the end: two in the guard, a released segment that was reported as damaged, and a hole without a record in the archive. Their commits no longer exist, so
they cannot be replayed. None recurred in the sweeps below, nor did a slow backfill that once outlasted the 45 s.

| Commit | Seeds | Failed | With an archive | Failed |
|---|---|---|---|---|
| fe98d9d | 16,700 | 3 | 4,000 | 0 |
| 7bb3019, before its rebase | 7,900 | 6 | 2,000 | 2 |
| 8cfd91c, before its rebase | 5,700 | 0 | 1,800 | 0 |

Seven were faults of the product: [a cut log that outranked an intact one](bugs/bug-cut-log-is-trusted-too-much.md), five of its first fix, which refused an empty log in a new cluster, and [a release that was not durable](bugs/bug-restart-brings-back-released-log.md).
Four were faults of the checks: a status that led the limits during a catch-up, a bit that was flipped twice, and twice a flipped bit that was overwritten before its repair.

## Wrong guesses

- Log that was owed by the baseline was carried from one plan to the next, like the observed log. A first plan without any sample of ages then owed released log for good.
- The upper limit on a link test looked like a constant to delete. One round trip that included a pause then made a test last for minutes.

## Limits

- If a window grows while the only holder of older log is silent, that holder loses its disk, and no ledger survives either, then nothing that still exists says that the log did.
