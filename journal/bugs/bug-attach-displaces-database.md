# `postgres attach` to another database stopped the first one's commits

**Symptom.** The command committed without a question. The receiver left the attached database, and refused the new one for its system ID.

**Fix.** The command has no login, so it cannot read the new server's system ID. What stops the commits is that the host that streams is no longer listed, whatever replaces it. That is now a risk of the plan, which needs a confirmation.

**Cost.** The status has only the server's IP address, so dropping any host that was listed by name asks too. At first nothing asked while no server streamed, so the bug remained during each restart of the database or failover of the log.
A lost database cannot be told from those, so dropping any host now asks then, unless the log is empty.

**Test.** `TestPostgresAttachAsksBeforeItDropsTheServerThatStreams`, `TestPostgresAttachAsksBeforeItDropsADisconnectedServer`
