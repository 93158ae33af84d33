# A standby that stores small segments on a busy disk does not catch up

**Open.** It costs time and disk space, and loses nothing.

**Found by** `TestRemovalOfDeadStandbyFreesLogAlthoughThePrimaryDies`, which failed in two full runs under the race detector, with one disk for all jobs.

**Symptom.** After 90 s under load, the primary occupied 15 and 28 MiB, and its status reported about 620 KiB of log.

**Wrong guess.** That looked like slow deletion, but the two figures are not simultaneous: a failed test prints the status after its load has ended.
With 40 to 200 ms added to each flush, the primary's files exceeded its retained log by at most 1.9 MB, without the [fix of recycling](bug-recycling-starves-deletion.md).

**Cause.** The primary holds that log for the restarted `main-1`, which has received it but not stored it. Each new segment costs a sync of its file and one of the directory,
in sequence, so a node stores at most `segment_bytes` in two flush times: 0.65 MB/s with the test's 128 KiB and 100 ms. If all disks are that slow, the commit set limits the writers
to about the same rate. An async standby also waits for a grant before each write of 64 KiB, so it gains little or nothing on the log that it missed.

Measured for 24 s after the restart, beside direct writes of another program to the same disk, one run each:

| Added to each flush | Held for `main-1`, first and last sample | The primary's files beyond its retained log | Share of the long flushes of `main-1` spent waiting for grants |
|---|---|---|---|
| 100 ms on `main-1` | 7.0 to 13.9 MB | 0.7 to 1.4 MB | 12% |
| 40 ms on all nodes | 5.7 to 4.7 MB | 0.8 to 1.2 MB | 24 to 46% |
| 100 ms on all nodes | 5.7 to 2.9 MB | 0.4 to 1.3 MB | 9% |

The first row has the signs of both failures: only `main-1` is below the limit of the test, it stays out of the commit set, and `status` names its slow flush.
The failed runs did not record the held bytes under load, so for them this is an inference. With the default of 64 MiB, the two syncs limit a node to 335 MB/s at 100 ms.

**Options, neither tried.**

- One sync of the directory for all segments of a flush would almost halve the cost. A crash could then keep a later segment's name without an earlier one's, which recovery must tell from a deleted file.
- Counting the scheduler's floor from a class's last grant, instead of from its request, would remove most waits between slow syncs. It would also let each first write pass a pause, so the latency of commits must be measured again.
