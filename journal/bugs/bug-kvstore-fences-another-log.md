# The kvstore example fenced another application's log

**Found by** a model tester of the writer fence.

**Symptom.**

1. `EPOCHLOG_LOG=kv kvstore set a b` failed on the records of `default`, and left that log fenced, so that its own writers were refused.
2. While the primary was down, `writer fence` ended with "no witness is reachable", although the witnesses had committed the fence.

**Cause.** The example could use only `default`, and set its fence before it had read a record. The client kept its initial error if the context ended during the first requests.

**Fix.** The example reads `EPOCHLOG_LOG`, and replays the log before the fence as well as after it. The client says that a witness has not replied, and that a fence waits for a writable log.

**Cost.** One more read for each takeover of the example.

**Tests.** `kvstore.TestTakeOverLeavesAnotherApplicationsLogUnfenced` and `client.TestUnansweredFenceDoesNotBlameAReachableWitness`.
