# A member with an emptied disk counted as an intact copy beside a damaged log

[Disk IDs](../disk-id.md) have replaced `has_lost_log`.

**Found by** a model reviewer of [the previous fix](bug-cut-log-is-trusted-too-much.md).

**Symptom.** With `sync_standbys = 1`, the primary returned with an empty disk and the standby with a flipped bit. Acknowledged records were lost without an override, in two ways:

- In a new cluster, before any saved offset was stored, the witnesses cut the standby's log at the damage.
- The standby was appointed, since an async standby could repair it. The emptied node copied the log up to the damage before that one attached.
  The appointee then reported itself unhealthy, and the witnesses replaced it with the emptied node.

**Cause.** A damaged log may be cut or skipped because an undamaged log of the commit set has every saved record. That is false of an emptied disk,
and the only test for one was the known saved offset, which lags by up to a second.

**Fix.** A node that has no stored configuration, and no records beyond those that a restored cluster inherited [always](bug-outdated-witness-hides-emptied-disk.md) stores `has_lost_log` in `node.json`
and reports it. It clears that when the commit set names its process, or [it has caught up](bug-partial-copy-replaces-emptied-commit-set.md). If every usable log has the flag, only `--allow-data-loss` cuts or skips another one.
A first primary that restarts before its first flush has stored its appointment, so it has no flag.

**Failed attempts.** Refusing every empty log, as the previous fix describes. That would also have missed the second case, whose log is not empty.
Requiring an empty log missed a node that was reinstalled from a restored cluster's bundle, where a model tester lost 6 records.
Another did so after a change of `archive_url`, because the inherited end was read only from the ancestors at the current URL.

**Cost.** The cluster waits for a repair or the override even if the emptied node had copied every saved record, but no primary had told it so.

**Follow-up.** A model tester of the core saw, from reading, that the witnesses started the log again at offset 0 if every member had the flag and no saved offset was known yet.
They now wait for `--allow-data-loss` if all those logs are empty and a standby had entered the term (`topology.TestEmptiedCommitSetDoesNotStartTheLogAgain`).
A damaged log without a record causes no wait, since it has nothing to lose (`topology.TestDamagedLogWithoutARecordDelaysNoAppointment`).

[A later fix](bug-partial-copy-replaces-emptied-commit-set.md) extends that wait to partial copies.

A disk that returns with an older copy does not get the flag. [A later fix](bug-older-disk-replaces-damaged-log.md) covers that.

**Test.** `sim.TestAppointeeThatAwaitsARepairIsNotReplacedByAnEmptiedMember`, `topology.TestEmptiedDisksDoNotReplaceADamagedLog` and `replication.TestNodeWithOnlyTheInheritedLogReportsALostLog`.
