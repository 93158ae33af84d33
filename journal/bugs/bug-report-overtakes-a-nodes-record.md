# An override gave up an epoch that a running node had

**Symptom.** `TestOverrideCommitsOnlyTheConfirmedAdoption` failed in CI, and then in 4 of 6 runs under the race detector. `failover --allow-data-loss` planned to skip a lost epoch although the node that had it was running,
or showed an adoption and then committed the skip.

**Cause.** A halted witness polls each node and then probes it, and a round ends with the last report. The new inbox handled all waiting reports before all records, so a report overtook the record that its node had sent first.

**Fix.** The inbox keeps the order of each data node's messages. No release had the bug.

**Wrong guess.** I took it for a race in the test, with a reply still on its way after the kill, and added a wait. The test failed again, and printing the plan showed the skip.

**Test.** That one, and `witness.TestReportDoesNotOvertakeTheRecordOfItsNode`.
