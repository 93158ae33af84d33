# One chunked upload took all memory for large bodies

**Found by** a model tester of the clients.

**Symptom.** During a slow chunked upload of 3 MB, every other append above 1 MiB got 429.

**Cause.** A body of unknown length reserved the maximum of its size class.

**Fix.** Its reservation doubles as its bytes arrive.

**Cost.** Up to twice the body's size is reserved, and the buffer is copied as it grows.

**Test.** `httpapi.TestChunkedBodyReservesMemoryInProportionToItsSize`
