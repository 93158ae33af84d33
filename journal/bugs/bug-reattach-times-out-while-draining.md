# The receiver never resumed over a slow, buffered link

**Found by.** A model tester of the clients and connectors.

**Symptom.** At 50 kB/s, no `COMMIT` returned for 300 s after one reset of the connection.

**Cause.** After a comparison of WAL, the server keeps sending until it has read the request to stop. That WAL did not count as progress.

**Fix.** It counts, and the error names the timeout.

**Cost.** None. That WAL is still transferred twice or more.

**Test.** `TestDiscardedWALCountsAsProgress`
