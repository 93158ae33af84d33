# A change after an override of the witnesses' disks reused a lost epoch

- **Found by:** a model tester of the core.
- **Symptom:** a member that was down during the override returned with lost epochs. A revocation was undone, or never reached it. At equal epochs, or after a lost override, it stayed a second writable primary.
- **Cause:** only a new commit set skipped the lost epochs, and it forced a term only if the unreported member was in the commit set.
- **Fix:** while a member is unreported, the first change of any kind skips epochs and starts a forced term. That needs a running primary or an appointment, so other changes by an operator are refused until there is one.
- **Failed attempt:** that term first reset the known saved offset and stopped reads, as an override does, and a tester had empty disks appointed. The configuration now names the term
  that the same primary continues, whose logs still count (`witness.TestForcedTermOfTheSamePrimaryKeepsTheSavedOffset`).
- **Cost:** that change fences the primary's term once, as a switchover does. Whatever the unreported member saved in lost epochs is then quarantined without a halt.
- **Second fix:** without a primary, a pause of failover and every change of the witnesses still took the next epoch. They now wait for an appointment too. None is needed for one:
  a majority that can commit them can also vote, and an override ignores a pause.
- **Rejected:** skipping epochs for those. A skip without a forced term hides the lost epochs from the witnesses. With one, a pause or the automatic readmission of a witness
  would give up the records of a member whose return could still have restored them.
- **Third fix:** an adoption takes the number after the adopted epoch, which another absent member may know too. A configuration and a report now say whether their epoch is an adoption,
  so that member halts the witnesses as one with a later epoch does. A skip was rejected for the same reason.
- **Limits:** if the appointee of a lost `--allow-data-loss` returns before any change, that override stands. It gave up whatever the former primary saves until the sites meet, and the adoption's plan now says so.
- **Test:** `witness.TestChangeAfterARestoreOutranksTheEpochsOfAnUnreportedMember`, `witness.TestChangeThatALostEpochCouldUndoIsRefusedWithoutAPrimary`,
  `witness.TestSwapAfterARestoreOutranksALostOverrideOfAnAsyncStandby`, `witness.TestNoChangeWithoutAPrimaryReusesALostEpoch`, `witness.TestLostEpochWithTheNumberOfAnAdoptionIsAdoptedToo`.
