# An override committed another appointment than the confirmed one

- **Found by:** a model tester of the core.
- **Symptom:** the plan appointed a node with 1,000 records. It froze for 3 s while the operator answered, and the command appointed one with 100 without asking again.
- **Cause:** the confirmation was bound to the epoch alone, but the witnesses collect the reports again for the commit.
- **Fix:** the request names the confirmed appointee and the end of its log. The witnesses wait 3.5 s for that report, and otherwise refuse. They also refuse if they have halted meanwhile.
  A confirmed adoption that needs no skip is sent as `--trust-disks`, which cannot give up the epochs of a node that falls silent.
- **Scripts:** another model tester lost 900 records between the runbook's dry run and its `--yes`, which confirms in advance whatever the reports then show. One command cannot know of
  an earlier one, so `--appointee` and `--min-offset` carry the dry run's result, and the runbook passes them. Its first version failed on restarted witnesses, whose dry run has no
  appointee; an empty one now permits only their recovery.
- **Test:** `fault.TestOverrideCommitsOnlyTheConfirmedAppointment`, `fault.TestOverrideCommitsOnlyTheConfirmedAdoption`, `witness.TestConfirmedAppointmentDoesNotBecomeAnAdoption`.
- **A second dry run:** the client first found out whether `--trust-disks` sufficed by planning that too. If the node fell silent between the two, or the second failed for any
  other reason, it showed the adoption and sent `--allow-data-loss`, which then skipped the epochs. The witness now decides both on one round's evidence and returns `gives_up_epochs`,
  which the plan also shows: the summaries of an adoption with and without a skip were the same. Binding the commit to the exact step was not built, since it would also refuse a node's return.
  Tests: `cli.TestRecoveryOfWitnessesPermitsDataLossOnlyIfItsPlanDid`, `witness.TestPlanOfARecoverySaysWhetherItGivesUpEpochs`.
