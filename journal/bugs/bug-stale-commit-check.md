# A failing commit check kept its last result

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** After a password rotation, or with no free walsender, `status` said that commits wait and the fence passed, while they did not. With `--dsn`, the fence also passed for a primary whose standbys the receiver could never read.

**Cause.** Each check reused the session's password, and a failure published the previous result as new.

**Fix.** Each check reads the password and TLS files again. Two failures in a row make the result unverified if the server has answered since the first. The fence waits for a slow check while the server sends keepalives, and refuses an unverified primary, also one that refuses a detached receiver, is shutting down, or was made asynchronous under an earlier fence. A shutdown checkpoint at the log's end settles it.

**Failed attempts.** The first fix kept the last result during a shutdown. A tester then lost commits during a smart shutdown.

**Cost.** A failover needs `--accept-async unverified` if the old primary answers and cannot be checked, or was killed during a long shutdown.

**Test.** `TestPostgresCommitCheckRereadsThePasswordAndReportsItsFailure`, `TestPostgresFenceRefusesAFencedOrStoppingPrimaryThatCanCommit`, `TestPostgresStatusClaimsNothingThatTheReceiverMayNotRead`
