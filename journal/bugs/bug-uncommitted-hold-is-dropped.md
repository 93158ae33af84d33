# A crash dropped the hold of a bad object while no witness majority ran

- **Found by:** an independent model tester, on real processes. 14876c23 passed the same steps.
- **Symptom:** the witnesses were down and the store was full when `verify` found a damaged object. Every node crashed 3 s later. After the restart, the only node with that segment released it, and 200 records were lost without a finding.
- **Cause:** the suspected log had moved from the ledger to the configuration, which cannot change without witnesses.
- **Fix:** the archive's account in the ledger has the suspected log that the configuration lacks. Every standby gets it, and it outlasts an override. The same field brings the holds of an earlier release.
  Without a primary there is no ledger either, which lost the hold in 14876c23 too. So each node also stores the failed reads of its report.
  A reader waited only 1 s for that, so with a slow disk it could hear of a bad object that a crash then forgot. It now gets a retryable refusal until the failure is stored or held
  (`reads.TestReaderLearnsOfADamagedObjectOnlyOnceThatIsDurable`, `archiver.TestFailedReadIsVolatileUntilItIsStoredOrHeld`). `verify` already warns while a hold is pending.
- **Cost:** two more ledger messages to each asynchronous standby for each suspicion, and two writes of its reporter's metadata.
- **Test:** `sim.TestUncommittedHoldOfABadObjectSurvivesACrashOfEveryNode`, `sim.TestFailedReadWithoutAPrimarySurvivesACrashOfItsNode`.
