# One chunked upload took all memory for large bodies

**Found by** a model tester of the clients.

**Symptom.** During a slow chunked upload of 3 MB, every other append above 1 MiB got 429.

**Cause.** A body of unknown length reserved the maximum of its size class.

**Fix.** Its reservation doubles as its bytes arrive. One body of each class at a time may grow beyond the budget.

**Failed attempt.** Without that overdraft, a model tester showed that eight chunked bodies each held a part of the budget and waited for the rest, until most got 429.

**Cost.** Up to twice the body's size is reserved, and the buffer is copied as it grows. The overdraft raises the bound on memory by at most 135 MiB.

**Test.** `httpapi.TestChunkedBodyReservesMemoryInProportionToItsSize`, `httpapi.TestChunkedBodiesThatFillTheBudgetDoNotDeadlock`
