# A first primary that had stored nothing counts as emptied (open)

**Found by:** the simulator, in 2 of 7,400 seeds.

**Symptom:** The first primary's disk hung from its start, and it lost power before any flush. Its only synchronous standby had 24 unsaved records, with a flipped bit.
In the other seed that standby was emptied. The witnesses waited for `failover --allow-data-loss`, although nothing had been saved.
They also wait if that standby's host is lost, and then say that it must report its log.

**Cause:** The primary restarted with no configuration and no log, and so reported [`has_lost_log`](bug-emptied-disk-replaces-damaged-log.md).

**Why it is open:** Had those records been saved and the primary's disk emptied, the nodes would report the same, and an appointment would lose them. So the witnesses must wait.
A primary that ships and proposes nothing until it has stored its appointment might avoid that state. That was not tried.

**Test:** `sim.TestFirstPrimaryThatStoredNothingIsNotTakenForAnEmptiedOne` is marked.
