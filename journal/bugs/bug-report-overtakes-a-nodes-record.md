# An override gave up an epoch that a running node had

**Symptom.** `TestOverrideCommitsOnlyTheConfirmedAdoption` failed in CI, and then in 4 of 6 runs under the race detector. `failover --allow-data-loss` planned to skip a lost epoch although the node that had it was running,
or showed an adoption and then committed the skip.

**Cause.** A halted witness polls each node and then probes it, and a round ended with the last report, which assumed that the record arrives first.
Probes have had a queue of their own since many logs, and the witness's new inbox handles reports before records. No release had either.

**Fix.** The round no longer depends on the order. While a report shows a lost epoch whose record has not arrived, the witness polls again, and decides nothing for up to 3.5 s.

**Wrong guesses.** I took it for a race in the test, with a reply still on its way after the kill, and added a wait; printing the plan showed the skip. I then kept each node's order in the inbox, and 1 of 12 runs still failed.

**Test.** That one, and `witness.TestOverrideAwaitsTheRecordThatAReportHasOvertaken`.
