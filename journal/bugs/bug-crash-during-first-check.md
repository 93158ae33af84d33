# A crash during a receiver's first check made the fence refuse

Fixed since [the fence passes only on proof](../postgres-fence-proof.md), which replaces the design below. A failed check replaces the stored result only if the server has outlived it, and a new timeline is checked before its stream. Tests: `TestPostgresFenceAfterALossDuringTheFirstCheck`, `TestLossOfTheServerKeepsTheStoredResult`.

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A primary crashed or went silent just after the receiver had attached. The fence failed with `unverified`. After a promotion, Patroni then stayed without a leader.

**Cause.** Any failure of a stream's first check replaced the stored result, even the crash itself. On a new timeline there was no stored result, although commits had already returned.

**Fix.** The receiver also checks the server before it streams. If that finds no new exception, and the log has the WAL that may precede an unseen reload, a crash or a silence during the stream's first check keeps the state, as it does during any later check.
Without that check, only a refused or closed connection keeps a verified result. In both cases the server is `unverified` if the receiver has read a new exception, or if it still streams when the check fails again.

**Failed attempts.** The first fix had no check before the stream, so it covered neither a timeout nor a new timeline. Trusting those without any check would have let the fence pass a server whose defaults nobody had read.
The driver also reports a crash during a query as "conn closed", without the end of file.

**Cost.** Each stream starts one login and a few queries later, and up to 1 s if those hang. That includes each failover of the log.
The fence still refuses, as it must, if the server is lost before the log has the WAL that preceded the attach on a new timeline or after a reload. It also refuses if the check before the stream has failed or found a new exception, even an accepted one.
A live server that streams, but closes the connection of the first check, is reported as `unverified` only after its next keepalive, normally within 2 s. Until then it counts as detached, so a fence checks it itself.

**Test.** `TestPostgresFenceAfterALossDuringTheFirstCheck`, `TestCrashDuringTheFirstCheckKeepsTheStoredResult`, `TestHostCrashDuringTheFirstCheckKeepsTheStoredResult`,
`TestFailedFirstCheckIsConclusiveWithoutAValidStoredResult`, `TestTimeoutOfTheFirstCheckIsConclusiveUnlessThePrecheckCoversIt`, and the marked `TestHostCrashWithoutAPrecheckKeepsTheStoredResult`
