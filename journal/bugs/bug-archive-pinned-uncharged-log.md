# A bad object or an outage pinned log past every limit

- **Found by:** a model tester of history.
- **Symptom:** no node released log after one object of a stopped standby's hold went cold or was lost, or in an outage of the store. A node with a longer window kept all log after a cold object. `status` showed holds of 0 B.
- **Cause:** every node kept log from the first held position, even if no node could fetch it. A hold that started in the archive was never charged, and the archive's own was measured on the primary alone. The election ignored cold log.
- **Fix:** held log that no reachable holder has pins no archived log after it. Such a standby is charged with the log that the archive lacks, unless a working archive is about to take it. The archive is charged with the most that any node keeps for it. The node that has cold log is elected.
- **Cost:** an outage of the store can end an archived hold at `max_hold_bytes`.
- **Test:** `sim.TestBadObjectInAnArchivedHoldPinsNoOtherLog`, `sim.TestArchivedHoldIsLimitedInAnOutageOfTheStore`, `archiver.TestOnlyNodeWithColdLogIsElected`, and `checkChargedLog` in every simulation. `archive.TestStartOfAnUnreadableObjectIsStoredAgain` covers a node with only the start of a damaged segment, which was fixed earlier.
