# A change after an override of the witnesses' disks reused a lost epoch

- **Found by:** a model tester of the core.
- **Symptom:** a member that was down during the override returned with lost epochs. A revocation was undone, or never reached it. At equal epochs, or after a lost override, it stayed a second writable primary.
- **Cause:** only a new commit set skipped the lost epochs, and it forced a term only if the unreported member was in the commit set.
- **Fix:** while a member is unreported, the first change of any kind skips epochs and starts a forced term. That needs a running primary or an appointment, so other changes by an operator are refused until there is one.
- **Failed attempt:** that term first reset the known saved offset and stopped reads, as an override does, and a tester had empty disks appointed. The configuration now names the term
  that the same primary continues, whose logs still count (`witness.TestForcedTermOfTheSamePrimaryKeepsTheSavedOffset`).
- **Cost:** that change fences the primary's term once, as a switchover does. Whatever the unreported member saved in lost epochs is then quarantined without a halt.
- **Limits:** without a primary, a pause of failover and a change of the witnesses still use the next epoch, since an appointment may depend on them.
  If the appointee of a lost `--allow-data-loss` returns before any change, that override stands. It gave up whatever the former primary saves until the sites meet, and the adoption's plan now says so.
- **Test:** `witness.TestChangeAfterARestoreOutranksTheEpochsOfAnUnreportedMember`, `witness.TestChangeThatALostEpochCouldUndoIsRefusedWithoutAPrimary`,
  `witness.TestSwapAfterARestoreOutranksALostOverrideOfAnAsyncStandby`.
