# The fence took a TLS alert for a lost primary

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** The old primary answered each login with a TLS alert, and its commits no longer waited. The fence exited with 0, and the promoted replica lacked a `COMMIT` that had returned.

**Cause.** `crypto/tls` returns a peer's alert as a `net.Error`, and the fence took each of those for silence. A receiver reported a host as refusing only for an error message of PostgreSQL.

**Fix.** Silence is no longer told from the type of an error: a server has answered if any byte arrived. The fence and the receiver share that rule.
A wrong classification would also no longer suffice, since [silence is no proof](../postgres-fence-proof.md).

**Cost.** A server that answers the request for TLS and then hangs is `unverified`, even if it was pinned.

**Test.** `TestPostgresFenceTakesATLSAlertForARunningServer`
