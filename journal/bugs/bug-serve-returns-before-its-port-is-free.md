# A server could return before its port was free

**Found by.** `TestOnlyMembersChangeState`, once, on a busy machine: seven subtests in a row got `address already in use` for the port that the previous one had served.

**Cause, inferred.** The end of the context closes the listener on another goroutine. That ends `Accept` before the descriptor is closed, and the `Close` of `Serve` then returns at once. Only a process that listens again can notice.

**Fix.** Both share one `sync.OnceFunc`, whose second caller waits for the first.

**Test.** `transport.TestServeReturnsOnlyOnceItsPortIsFree`.
