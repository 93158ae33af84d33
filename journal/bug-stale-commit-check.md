# A failing commit check kept its last result

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** After a password rotation, or with no free walsender, `status` said that commits wait and the fence passed, while they did not. With `--dsn`, the fence also passed for a primary whose standbys the receiver could never read.

**Cause.** Each check reused the session's password, and a failure published the previous result as new.

**Fix.** Each check reads the password and TLS files again. Two failures in a row make the result unverified if the server has answered since the first. The fence waits for a slow check while the server sends keepalives, and refuses an unverified primary, also one that refuses a detached receiver.

**Cost.** A failover needs `--accept-async unverified` if the old primary answers and cannot be checked.

**Test.** `TestPostgresCommitCheckRereadsThePasswordAndReportsItsFailure`, `TestPostgresStatusClaimsNothingThatTheReceiverMayNotRead`
