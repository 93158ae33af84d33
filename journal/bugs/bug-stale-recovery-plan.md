# A stored recovery plan deposed a primary that had returned

**Found by** an independent model tester of the recovery from a lost site.

**Symptom.** The main site was frozen, and `failover --allow-data-loss --log '*' --dry-run --json` made a plan. The site then resumed, cut off from the other
witnesses, and three logs saved a record each. `--plan` forced all three, showed "0 records" as known lost, and exited with 0. A new plan would have listed them as blocked.

**Cause.** Only the epoch, the appointee and its end were checked at the commit. A site that returns with its processes changes none of them.

**Fix.** After the confirmation the command plans again, and refuses each log for which the confirmed plan goes further: an override or a lower `sync_standbys`
that is no longer needed, or a known loss that has grown. That costs one more plan, about 5 s if the site is frozen. A primary that returns after this check,
or that the operator cannot reach, is still deposed, so the runbook first asks to stop the site.

**Test.** `admin.TestConfirmedRecoveryPlanGoesNoFurtherThanACurrentOne`, `operations.TestStoredRecoveryPlanSparesAPrimaryThatHasReturned`
