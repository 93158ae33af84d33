# After the upgrade, a returning site undid an override of 12a52cf

- **Found by:** a model tester of upgrades.
- **Symptom:** a site was still away when the survivor, which had an override, was upgraded. On its return, the survivor adopted its higher epoch and lost every record since the override. With equal terms, the returning nodes exited.
  A model tester of the archive found that a restore took the abandoned branch, whose terms were higher.
- **Cause:** that release skipped no epochs and listed no forced terms, and any term below the list counted as an ancestor.
- **Fix:** witnesses whose last override or restore may be of that release survey the members once, as after a new one. The appointment after the upgrade then skips epochs if a member has not reported, or if there is an archive.
  A node adopts a configuration without a linearizable read only if it lists the node's forced term. `--trust-disks` adopts one that does not only if the witnesses' primary already follows it.
- **Failed attempt:** requiring that proof of older epochs too, and of every adoption. A tester then had a lagging standby, or witnesses from a backup, stop the writes of a cluster with two successive overrides.
- **Cost:** one gap in the epochs at the upgrade of such a cluster.
- **Test:** `witness.TestFirstAppointmentAfterAnUpgradeOutranksWhatAnEarlierOverrideLost`, `witness.TestTrustDisksAdoptsAnOverrideWithoutAListOfForcedTermsOnlyIfThePrimaryFollowsIt`, `authority.TestOnlyALaterOverrideWithoutAListOfForcedTermsIsAConflict`.
