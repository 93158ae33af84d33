# A trim never passed a frozen witness

**Found by** a model tester of the clients.

**Symptom.** With the first witness frozen, every `Trim` with a deadline of up to 5 s failed.

**Cause.** Each call asked the witnesses one at a time, and waited 5 s for the first. Its refresh of the witnesses waited 10 s for a frozen node.

**Fix.** After 250 ms of silence the next witness is asked too, with the same request ID. The refresh runs in the background.

**Cost.** A slow trim reaches several witnesses.

**Test.** `client.TestTrimAsksTheNextWitnessWhileOneIsSilent`
