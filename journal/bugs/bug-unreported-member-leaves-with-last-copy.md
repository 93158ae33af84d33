# A member without a report left with the last copy of another member's window

- **Found by:** `TestSeeds`, in 1 of 12,000 seeds. Its plan is `TestSeeds-27020963.json`.
- **Symptom:** n6 got a longer window, whose first 21 records only the retiring n1 had. The primary was lost before it set the baseline, and an override dropped the ledger.
  The new primary's first commit set removed n1, just before n1 reported. Those records were gone, and no loss was recorded.
- **Cause:** the guard assumes that a member without a report has all log, but it protects only the policy's window, the member's own, and what is held for others.
  A hold has only log that an account or the baseline shows, and neither showed this log. `standby remove` takes the same evidence for a member that does not answer.
- **Fix:** the evidence of such a member counts every other member's own window as held. It leaves once it has reported, once the reachable holders have those windows,
  or with `--allow-history-loss`. The evidence of a member that has an account, or is new, is unchanged, and so is what the nodes keep.
- **Cost:** if that member never returns and a window reaches into released log, its removal needs `--allow-history-loss`. That was already so for the policy's window.
- **Rejected:**
  - Waiting for the report during `holderTimeout`. It delays removals that are safe, and loses the same log afterwards.
  - Leaving out the log that the baseline calls absent. A baseline that is set before the member reports calls its log absent too.
- **Tests:** `retention.TestUnknownMemberMayHaveTheLastCopyOfAnotherWindow`, `sim.TestStoredPlans`.
