# A running client accepted a revoked server after `context refresh`

**Found by.** A model, from reading the documents.

**Symptom.** The Go client believed a revoked server until its process restarted.

**Cause.** It read the context's revocations once.

**Fix.** It reads the file again in `New`, before a handshake and when frames arrive, at most once a second, and refuses open connections too. An idle client still runs no timer.

**Rejected.** Learning revocations from the nodes. The revoked server can omit its own, so a client with an old file [stays exposed](bug-stale-process-believes-non-members.md).

**Cost.** One file read a second while in use. That read runs in the background, so an open connection can deliver frames until it ends.

**Test.** `client.TestRunningClientAppliesTheRevocationsOfARefreshedContext`
