# A reader left a node with a slow store after each object

**Found by.** A model tester of the operator's tools.

**Symptom.** With 9 s to the first byte of each GET, 300 to 500 records arrived every 33 s.

**Cause.** Each message reset the longer stall timeout, so the reader left during the next GET and repeated its first round.

**Fix.** A stream that has outlasted a stall keeps that timeout until it reaches the saved offset.

**Failed attempts.** Keeping it only after a keepalive. After its first message, a node that waits for the store sends heartbeats instead.

**Cost.** Such a stream takes up to 15 s, not 1.5 s, to notice a silent node.

**Test.** `client.TestStreamFromASlowStoreKeepsItsStallTimeout`
