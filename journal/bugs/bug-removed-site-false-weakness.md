# Counts that named a removed site drew false warnings

**Found by** an independent model tester of `sync_sites`.

**Symptom.** After site main was replaced, a log with `main=2,east=2,west=1` had five replicas in three sites. `check` said that the loss of one node, or of site east, stops its writes. Writes went on when east was killed.

**Cause.** The warnings applied the operator's counts, which the planner exceeds once they cannot be met.

**Fix.** With `sync_sites` above 1, such counts are judged as `auto` is.

**Test.** `placement.TestCountsThatNameARemovedSiteAreWeakOnlyIfNoOtherSiteReplacesIt`
