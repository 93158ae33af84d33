# An older copy of a disk replaced a damaged log

**Found by** a model reviewer of [the fix for emptied disks](bug-emptied-disk-replaces-damaged-log.md).

**Symptom.** One member of the commit set had a flipped bit in a record of its last second. The others returned with an older copy of their disks, or without `log/` but with `node.json`.
The witnesses cut or skipped the damaged log by themselves, and the acknowledged records after the damage were lost.

**Cause.** They took the shorter, intact logs as proof that the rest was unsaved. Only the known saved offset could contradict that, and it lags by about a second, or more while the witnesses are down.

**Fix.** An automatic appointment gives up no part of a damaged log, unless the appointee is a process of the commit set that has not restarted. If the damaged log has a later term, or more records
in the same term, the cluster waits for a node that can repair it, or for `failover --trust-disks`, which makes the cut as before.

**Failed attempts.** No evidence can replace the wait. A member can have flushed a batch that the others never did, or all of them flushed and acknowledged it just before they were killed,
and the others were then restored. Both leave the same bytes on every disk. Storing the saved offset with each flush would change the format, and still miss the last batches. A running member's saved offset misses them too.

**Cost.** An operator is needed although no disk was restored, if no undamaged synchronous standby survives as the same process, and the longest log has damage that no reporting node can repair.
That override then loses nothing. 2 of 2,000 simulator seeds reached that state.

**Still open.** In 2 of 150 seeds of the scenario, the damaged range also covered unsaved batches that no other node had. The repair did not finish, although an async standby had every saved record, and the cluster kept waiting. The scenario marks that. No fix was tried.

**Test.** `sim.TestDamagedLogIsNotCutBesideOlderCopiesOfTheOtherDisks` and `topology.TestRecoverySkipsADamagedLogOnlyIfThatGivesUpNoSavedRecord`.
`sim.TestRecoveryKeepsTheLogBeforeDamageThatNoPeerCanRepair` checks the override.
