# A first primary that had stored nothing counts as emptied

**Found by:** the simulator, in 2 of 7,400 seeds.

**Symptom:** The first primary's disk hung from its start, and it lost power before any flush. Its only synchronous standby had 24 unsaved records, with a flipped bit.
In the other seed that standby was emptied. The witnesses waited for `failover --allow-data-loss`, although nothing had been saved.
They also wait if that standby's host is lost, and then say that it must report its log.

**Cause:** The primary restarted with no configuration and no log, and so reported [`has_lost_log`](bug-emptied-disk-replaces-damaged-log.md).

**Fix:** [Disk IDs](../disk-id.md). The first appointment records the ID that each member stored before it reported.

**Test:** `sim.TestFirstPrimaryThatStoredNothingIsNotTakenForAnEmptiedOne`.
