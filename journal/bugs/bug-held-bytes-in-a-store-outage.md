# HELD omitted archived log in an outage of the store

- **Found by:** the simulator's `holds` check, seed 56000492 of `TestRandomFaultsWithAnArchive`.
- **Symptom:** the nodes kept 1.7 MB for an absent standby, and `status` charged it with 1.2 MB. No record was lost.
- **Cause:** while the archive is unreachable, `retention.Decide` holds the standby's archived log on the nodes that still have it. `findHoldStart` subtracts all archived log regardless. The log of a stalled read was charged to no holder either.
- **Fix:** the status also measures what each reachable member keeps outside its windows for that standby, and charges the log of a stalled read to the archive.
- **Failed attempts:** none. `findHoldStart` stays, since it also decides `max_hold_bytes`, and an outage would drop holds at once.
- **Cost:** in an outage, `HELD` can exceed `max_hold_bytes`, against which only the log that is not archived counts. `TIME LEFT` allows for that.
- **Test:** `sim.TestHeldBytesIncludeArchivedLogThatANodeRetainsInAnOutage`, `history.TestArchiveIsChargedWithTheLogThatAStalledReadRetains`, `admin.TestHoldForecastUsesTheNearestLimit`.
