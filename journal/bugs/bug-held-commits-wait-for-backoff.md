# Concurrent changes of defaults delayed all commits by a second

**Found by.** An independent model tester of the fence.

**Symptom.** While three connections ran `ALTER ROLE ... SET`, every commit of the database repeatedly waited 1.2 s, although a check took 40 ms.

**Cause.** The delay between checks grew for as long as any change was pending, which in a burst is always. Once all connections waited for a held change, no new one ended that delay.

**Fix.** The backoff starts over for each change.

**Test.** `TestBackoffStartsOverForEachChange`
