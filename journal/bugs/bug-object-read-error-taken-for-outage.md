# An object with a read error was never replaced, and a denied one was recorded as lost

- **Found by:** model testers of history and of the operator's tools.
- **Symptom:** `verify` stopped at an object that always returned status 500, and the nodes released that log. A few seconds of status 403 recorded a loss.
- **Cause:** a server error passed for an outage, and a denial for proof of damage.
- **Fix:** an object that fails twice, while the identity is served after each failure, is refused: it is named and stored again, but its log is unavailable and not lost. Throttling does not count. The start of a segment is also stored if its rest is unavailable.
- **Cost:** an object with a permanent read error is recorded as lost only after `archive release`.
- **Test:** `archive.TestObjectWithAReadErrorIsNamedAndStoredAgain`, `archiver.TestUnreadableLogIsLostOnlyOnEvidence`.
