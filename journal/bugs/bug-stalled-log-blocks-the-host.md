# A log that saved nothing stopped the other logs of its host

**Symptom.** While a log's synchronous standby hung and no other could replace it, that log's unanswered appends kept their part of the host's 48 MiB for as long as the stall lasted.
Six connections to such logs took all of it, and every other log with its primary there was refused as `overloaded`. One such append of 16 MiB was enough to refuse all others of that size.
Their HTTP requests also kept their part of the memory for bodies until their timeouts.

**Cause.** Both budgets were returned with the answer. The memory is free much earlier: the log has copied the payload, and can evict it once it is on the local disk.

| Option | Result |
|---|---|
| A fixed share for each log | 16 KiB with 3,000 logs, although most are idle. |
| A share of what is free | A stalled log still keeps what it took before, so each one shrinks the budget, and a large append never fits. |
| A queue for each log | Its waiters hold the buffers for arriving appends, which all logs share too. |
| Return the bytes of a stalled log | Chosen. |

**Fix.** A log that has saved no append for 200 ms, and whose own disk has all of them, returns its bytes. The stalled logs share a second 48 MiB equally, and an append beyond that share is refused at once.
A stalled disk returns nothing, since those bytes are in memory. A host's only log behaves as before. An HTTP body is released when the replica has taken it.

A log that is slow but not stalled still competes for the one budget, in which appends are served by size and arrival. It delays other logs, and does not stop them.

**Test.** `node.TestStalledLogsLeaveTheBudgetToOtherLogs`.
