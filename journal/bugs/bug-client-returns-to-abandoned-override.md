# A client returned to an override that it had left

- **Found by:** a model tester of the clients, who tried to break [the fix that lets it leave](bug-client-keeps-abandoned-epoch.md).
- **Symptom:** a Go client had moved from an abandoned site to the current one. During an outage of 9 s of the current primary, it went back to the cut-off primary of the abandoned site, which acknowledged two appends that were lost.
- **Cause:** the client only forgot the higher epoch, so the next answer of that site replaced its view again. A link that still worked also stayed active, since its term was the higher one.
- **Fix:** the view keeps the forced terms that it has abandoned. Their locations replace no view, and their primaries get no append. A majority of the witnesses lifts that by a linearizable read, as after a restore of their disks.
- **Failed attempts:** none.
- **Cost:** none. A new client has no such proof, and can still use a cut-off site, as [guarantees](../../docs/concepts/guarantees.md) says of overrides.
- **Test:** `session.TestSessionReturnsToAnAbandonedOverrideOnlyIfTheWitnessesDo`.
