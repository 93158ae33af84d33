# A stale writer passed its condition after a change had skipped lost epochs

**Found by** an independent model tester.

**Symptom.** The witnesses came back from old images, and the commit set member that had led since was down. `failover --trust-disks` let them vote. The old primary's swap then
started a forced term, which reused offsets 5 to 7, and `append --expected-offset 8` from a writer of the lost records passed.

**Cause.** Only an override that appointed a node marked a reused range.

**Fix.** Any change that skips epochs marks one if a member of the commit set has not reported. Without such a member, only a separate override can have saved other records.
An override that appoints a running synchronous standby no longer marks one, since it is as safe as a failover.

**Test.** `topology.TestOffsetsAreReusedOnlyIfAChangeMayLoseRecords`. On real processes, the append passed before the fix and was refused after it.
