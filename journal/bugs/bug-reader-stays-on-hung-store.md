# A read stayed on a node whose archive connection hung

**Found by.** A model tester that checked a record of clients' requests.

**Symptom.** It printed nothing for 150 s, despite its timeout and two nodes with access.

**Cause.** A started read sent heartbeats for as long as it waited for the store.

**Fix.** They stop after 3 s without a byte from the store, and the read ends as `unavailable` after 10 s. A wait for memory does not count.

**Cost.** A store that takes longer for its first byte interrupts reads.

**Test.** `TestStartedReadEndsIfTheArchiveHangs`
