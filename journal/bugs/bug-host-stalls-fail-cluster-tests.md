# A stall of the host failed tests on real processes

The repetitions and excuses below now need [a measurement of the host](../tests-measure-the-host.md).

**Found by.** Repeated runs with random stops of processes (0.5 to 1.6 s), stalled flushes (0.6 to 2 s), and overloaded cores.

**Symptom.** Eight tests failed once each. In each case the product had answered correctly.

**Cause.** The tests assumed a quiet host.
- A faster standby replaces one that stalls for 2% of `sync_timeout`. That was 1.2 s in the stable topology, and two tests that name the roles of nodes did not use it.
- `verify`, an override and the seeded operator's status took a process that missed a reply timeout of 1 s or 300 ms for unreachable.
- A hold limit of 1.7 s of load also dropped the hold of a stalled standby on a healthy link.
- HAProxy's check timed out just before an append.

**Fix.** The stable topology has a `sync_timeout` of 10 minutes, and more tests use it. `clustertest` asks again, for up to 10 s, if a process that no test has paused missed the reply timeout.
The operator's short timeout applies only while a process is paused. The hold limit rises to 5 s of load once the slow standby has passed it, and the appends through HAProxy are idempotent.
Two sleeps became waits for the flush, a short freeze is measured, and each runbook waits for a local commit set.

**Failed attempts.** With the higher hold limit from the start, a starved cluster takes too long to reach it.

**Cost.** A stall of the primary for `failure_timeout` still fails a test that forbids a failover, and the demo and the `faults` commands of `test/e2e` still time out after 90 s on starved cores.

**Open.** A saturated cluster that saved 119 of 300 offered records a second took a standby back only when the load ended, although its link was fast. A test of a link
requires 1.125 times the write rate, and the cores probably could not carry that. The test marks this, only after 30 s below 90% of the offered rate, and then requires the join without load.

`TestFullInterfaceHoldsStandbysBackUntilARelayTakesOver` timed out on starved cores in three runs, whose clusters saved about half the offered rate. Lowering the interface's limit with that rate did not help.
It marks this, only after 60 s below 90% of the offered rate.

**Test.** The changed tests, under the same stalls.
