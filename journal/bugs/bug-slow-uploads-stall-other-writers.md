# Slow uploads stopped other writers

**Found by** a model tester of the clients.

**Symptom.** With eight uploads of 16.5 MB on slow links, another client's small appends waited for 43 s.

**Cause.** The eighth upload waited for the budget. Once it was first in the queue, it blocked requests that fitted.

**Fix.** Smaller requests pass a waiter as long as larger holders alone would block it, so it still cannot starve.

**Cost.** None.

**Test.** `node.TestWaiterBehindSlowUploadsBlocksNoSmallerOneAndIsNotStarved`
