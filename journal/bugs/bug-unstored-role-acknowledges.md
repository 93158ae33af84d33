# A node acknowledged writes in a role that it had failed to store

- **Found by:** a model's reading of `isStoringRole` and `Metadata.GetValue`; reproduced in the simulator.
- **Symptom:** while every write of `metadata` returned EIO, a new primary and a synchronous standby went on saving appends. Witnesses that lose their disks recover a term and its commit set from the nodes, so they could have missed that term. That second step was not reproduced.
- **Cause:** any failed store lifted the wait for the role, so that a full disk could still follow epochs. A replica that reopened took the identity of its failed store for a stored one.
- **Fix:** a member of the commit set or the wait set flushes nothing until its role is stored. The time counts as that of a hung write, so a standby is swapped and a primary fails over. Only on a full disk may it flush up to the term's start marker, which reads need. A replica reopens only after the failed write of the metadata has been repeated.
- **Wrong guess:** at first the marker was exempt after every error. A standby that had not yet been told that it is awaited then flushed later log too, and a busy primary never flushed the marker alone.
- **Cost:** with a disk that refuses only `metadata`, writes wait for a swap or for `failure_timeout`. A reopened replica stays closed while that file cannot be written.
- **Changed test:** `sim.TestNewPrimaryWhoseStateWriteFailedIsAppointedAfterARestart` waited for appends in the unstored term. It now requires that none is saved, and still that the restart needs no override.
- **Test:** `sim.TestMemberThatCannotStoreItsRoleSavesNothingAndIsReplaced`, `replication.TestFullDiskThatRefusesATermTakesNoAppendInIt`, `hostcore.TestReopenedReplicaStartsFromAStoredIdentity`.
