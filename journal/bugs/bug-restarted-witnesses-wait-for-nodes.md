# Restarted witnesses wait for half of the data nodes (open)

- **Found by:** a model tester that checked recorded requests against the promises.
- **Symptom:** every witness restarts while most data nodes, one of the commit set among them, are down. They wait for `failover --trust-disks`, although the primary runs.
- **Cause:** the restart rule needs a [read quorum of the nodes](../removed-witnesses.md), to learn that these witnesses were not replaced.
- **Why the running primary is not enough:** cut off a primary P, fail over, and replace the witnesses. Then start the former witnesses from old images, on P's side.
  They receive exactly the messages of the symptom: every voter's report, and the answer of their epoch's primary process. If they resumed, P would replace its standbys
  by others on its side, and acknowledge appends beside the real primary. No rule can resume in one case and wait in the other.
- **Rejected:** changing the voters only once the primary has stored the previous change. That informs the primary of that time, not P.
  To wait for every former primary would stop the replacement of witnesses after the loss of a site.
- **Test:** `witness.TestRestartedWitnessesResumeWithThePrimaryAndAMinorityOfTheNodes`, which is expected to fail.
