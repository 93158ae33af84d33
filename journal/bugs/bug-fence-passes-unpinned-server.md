# The fence passed a running server that was not pinned

**Found by.** A model's review of the documented limits; a model tester then reproduced it.

**Symptom.** A reload after the fence let the old primary commit. So did an idle connection that applied an earlier reload late, and read a file that had changed since.

**Cause.** A check at one moment counted as proof for a server whose settings can change at any time.

**Fix.** Such a server is refused until its shutdown is in the log.

**Cost.** A user who has not pinned the primary must stop it before the fence. The older script `estate/fence-is-not-audited` fences such a server, and needs the pin in its set-up.

**Test.** `expectFenceOnlyAfterShutdown`, in `TestPostgresRunningProcedureKeepsACorrectedSetting` and others
