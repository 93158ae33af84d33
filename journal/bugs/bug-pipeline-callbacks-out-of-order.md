# A pipeline's callbacks came out of order

**Found by** a model tester who checked a record of clients' requests.

**Symptom.** After a conflict and a lost connection, callbacks ran in the order 0, 2, 1.

**Cause.** `abandonWindow` completed the requests that might be stored at once, and left earlier refused ones for later.

**Fix.** It first finds every pipeline that loses a call, and completes their calls in one pass. Calls of other streams no longer get the failed append's cause.

**Cost.** None.

**Test.** `producer.TestOutcomesMatchTheLogUnderFaults`, which now checks the order
