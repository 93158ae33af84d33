# HELD omits archived log in an outage of the store (open)

- **Found by:** the simulator's `holds` check, seed 56000492 of `TestRandomFaultsWithAnArchive`.
- **Symptom:** the nodes kept 1.7 MB for an absent standby, and `status` charged it with 1.2 MB. No record is lost.
- **Cause:** while the archive is unreachable, `retention.Decide` holds the standby's archived log on the nodes that still have it. `findHoldStart` subtracts all archived log regardless.
- **No fix was tried.** That position also decides `max_hold_bytes`, so a correction there would drop holds sooner.
- **Test:** the marked `sim.TestHeldBytesIncludeArchivedLogThatANodeRetainsInAnOutage`.
