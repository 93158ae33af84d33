# A polling reader never left a frozen node

**Found by** a model tester of the clients.

**Symptom.** A loop that called `Next` with a deadline of 1 s dialed the frozen primary in every call.

**Cause.** The end of the context ended the attempt before a failure was recorded, and the next call started from nothing.

**Fix.** A fetch runs in a goroutine that outlives the call, and `Next` only waits for it. Failed and silent nodes are remembered for 30 s by the client and its clones, so a new reader asks them last too.

**Cost.** One goroutine handoff for each message.

**Test.** `client.TestShortDeadlinesDoNotKeepReadersOnASilentNode`
