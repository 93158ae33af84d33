# The fence skipped the WAL of a promoted server

**Found by.** An independent model tester, from reading.

**Symptom.** A pinned standby was promoted and took the old primary's address. Before a receiver reached it, it committed between two restarts, or with a default that was set and reset without the log. A second fence exited with 0.

**Cause.** The fence read its settings, but compared the start time and scanned the unsaved WAL only on the log's own timeline.

**Fix.** Both also apply on a descendant of that timeline. The server must have been pinned and running since its promotion, or be unchanged since a stored check. An exception withdraws the stored pin, so that the refusal outlasts the server.
That needs `--dsn`, or a receiver that has accepted the server. The first version applied it always, and refused the fence that puts a server without a pin into service at the old address, as after a restore.

**Still open.** At another address the fence does not find the server, and treats it as lost. The first fence knows only its `--dsn`, which is usually a local address. Ignoring the stored pin would refuse each second failover that precedes the receiver's first check.

**Test.** `TestPostgresFenceChecksAPromotedServerBeforeTheLogHasItsTimeline`
