# The fence took a replica for the old primary

**Found by.** An independent model tester of the fence.

**Symptom.** An old primary that was not pinned was made asynchronous unseen, and its address moved to a restarted replica. The fence exited with 0, and the log lacked a `COMMIT` that had returned.

**Cause.** A standby at that address, whose WAL the log had, counted as the old primary after a demotion. The first fix required that it had started after its last replayed commit, which holds for any restarted replica.

**Options.** No query identifies a data directory. The system ID, the WAL and the control file's checkpoint are the same on a replica. Patroni can copy the receiver's slot, and `inet_server_addr()` is the virtual address. A file with an ID would need further privileges, and a base backup would copy it.

**Fix.** That proof is deleted. A standby at the address counts as no answer, so the pin or a shutdown checkpoint decides.

**Cost.** A server that is not pinned, crashes and starts as a standby is refused, as it is while it stays down. A pinned one passes.

**Tests.** `TestPostgresFenceTakesNoReplicaAtThePrimarysAddressForTheEndedPrimary`, `TestPostgresOldPrimaryThatHasBecomeAStandbyPassesOnlyIfItWasPinned`
