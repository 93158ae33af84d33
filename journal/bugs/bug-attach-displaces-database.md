# `postgres attach` to another database stopped the first one's commits

**Symptom.** The command committed without a question. The receiver left the attached database, and refused the new one for its system ID.

**Fix.** The command has no login, so it cannot read the new server's system ID. What stops the commits is that the host that streams is no longer listed, whatever replaces it. That is now a risk of the plan, which needs a confirmation.

**Cost.** The status has only the server's IP address, so dropping any host that was listed by name asks too. While no server streams, as after the loss of the database, nothing asks.

**Test.** `TestPostgresAttachAsksBeforeItDropsTheServerThatStreams`
