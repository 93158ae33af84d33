# The first attach refused the server whose WAL it had stored

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** With an empty log, a server that was promoted within its current segment "may be a copy", if another listed host was down.

**Cause.** Its first WAL was of the parent timeline, so the next session saw a new timeline.

**Fix.** The log's last source may move to its own timeline, if it has the slot and there is no fence.

**Cost.** None.

**Test.** `TestPostgresFirstAttachKeepsAServerThatWasJustPromoted`
