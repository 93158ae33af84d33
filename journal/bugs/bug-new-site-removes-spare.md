# A new site cost each log its spare while another site was down

**Found by** an independent model tester of `sync_sites`, who replaced a lost site as docs/concepts/sites.md says.

**Symptom.** A log had replicas (2, 2, 1), and the site with one was lost. After the first node of a new site joined, the witnesses removed two healthy replicas.
Three were left, so one more failed node would have stopped writes. When the lost nodes were removed, two replicas were copied again.

**Cause.** With four sites `auto` asks for (1, 1, 1, 1), and counts the unreachable site. `removeSurplus` kept only a commit set, and no spare.

**Fix.** While a replica that the placement counts is unreachable, the last reachable spare stays. One that a new replica takes over from, or whose node is being removed, still leaves.

**Cost.** Such a log shows as blocked until the node returns or is removed. The new replica may still take over from a healthy one, which is then copied again later.

**Test.** `placement.TestNewSiteCostsNoSpareWhileAnotherSiteIsUnreachable`
