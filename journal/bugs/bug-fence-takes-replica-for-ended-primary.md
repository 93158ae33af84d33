# The fence took the replica for the old primary after their address had moved

**Found by.** An independent model tester of the fence.

**Symptom.** The receiver knew the database by an address that was moved to the replica before its promotion, as a virtual IP address is. The fence exited with 0 while the old primary, which was not pinned, committed without the log.

**Cause.** Any standby at the stored address, with no WAL beyond the log, proved that the timeline had ended.

**Fix.** A former primary has replayed only commits from before its own start, so a standby that has replayed a later one proves nothing.

**What remains.** A replica that was restarted after the last commit that it has replayed still passes for the former primary. This is a known issue.

**Test.** `TestPostgresFenceTakesNoReplicaAtThePrimarysAddressForTheEndedPrimary`
