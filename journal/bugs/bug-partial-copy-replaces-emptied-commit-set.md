# A partial copy was appointed after every disk of the commit set was emptied

[Disk IDs](../disk-id.md) have replaced `has_lost_log`.

**Found by:** a model developer, by reading.

**Symptom:** An emptied member had copied the log up to the saved offset that the witnesses knew, when the last intact disk was emptied too. They appointed it without an override.
That offset lags by up to a second, so later acknowledged records could be lost without a warning. This exceeds the fault model.

**Cause:** If every member reported [`has_lost_log`](bug-emptied-disk-replaces-damaged-log.md), `ChooseBestLog` refused only empty logs. The flag lasted until the node re-entered
the commit set, so it did not tell a partial copy from a complete one.

**Fix:** The witnesses refuse every log with the flag if no member is without it, once a saved record is known or a standby has entered the term. A running process that the commit set names is exempt.
A node also clears the flag once its log is durable through a saved position that a primary has sent to it. That position includes all that its lost disk had acknowledged:
the node attaches only after the witnesses have confirmed its epoch, and from then on the primary counts no acknowledgement of the earlier process, even for a proposed swap.

**Failed attempt:** The refusal alone. A member that had caught up, but whose swap was not committed, then needed an override although the fault model counts its disk as intact.

**Cost:** The witnesses wait for `failover --allow-data-loss`, which then loses nothing, if the other disks are emptied and that member crashes between its last flush and the next write of `node.json`.
So they do if that member still runs an earlier release, and has caught up but not re-entered. A newly added standby has the flag too, and can enter the commit set before that write completes.

They also wait if the write of `node.json` that clears the flag fails, the node goes on to flush saved records, and it restarts before a retry succeeds (1 s later at the earliest).
Every new node starts with the flag, so with `sync_standbys = 0` this needs no emptied disk. These waits are a regression within the fault model, and are open: about 1 random seed of the simulator in 2,000 now ends in a wait for an override, against about 1 in 10,000 before.
The fix stays, because without it records are lost with no warning.
A node that acknowledged nothing until that write succeeded might avoid it, but would stop commits while its disk refuses the write. That was not tried.

**Test:** `topology.TestPartialCopyOnAnEmptiedCommitSetNeedsAnOverride` and `sim.TestEmptiedMemberThatHasCaughtUpIsAppointedWithoutAnOverride`.
`sim.TestNewPrimaryWhoseStateWriteFailedIsAppointedAfterARestart` is marked for the failed write, and `sim.TestLossIsRecordedByAMemberThatHadJustEnteredTheCommitSet` for the slow one.
