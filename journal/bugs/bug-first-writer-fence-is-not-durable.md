# A restore or a lost epoch dropped a log's first writer fence

- **Found by:** the list of known bugs, where it was a documented limit. A model tester of backups reproduced the restore.
- **Symptom:** `writer fence` returned while the store refused writes. After `init --from-archive`, the deposed writer appended without a token. The same followed if the witnesses lost that epoch before a node had stored it.
- **Cause:** the fence returned once the primary had the epoch in memory.
- **Fix:** the fence that sets `IsSet` records its epoch. No fence is confirmed until the whole commit set has stored that, and the primary has committed that the archive has it. That flag is in the configuration, so a repeated fence waits too, and a later takeover needs no store. It needs cluster version 2.
- **Rejected:** to restore every log fenced would stop all applications that use no fence. To record the fence in the archive before it takes effect would spare the former writer during an outage, but needs a second state that a restore must treat as a fence.
- **What no fix can prevent:** the witnesses lose the epoch, the whole commit set is lost, and the survivors were cut off. They then have exactly what they would without a fence. A fence could wait for every member, but then one silent standby would block it; it is now as durable as a record.
- **Cost:** a log's first fence takes one write of metadata on the commit set and, with an archive, one audit and one further epoch. While the store is down it does not return, and no writer is admitted until `writer unfence`.
- **Test:** `sim.TestFirstWriterFenceWaitsUntilTheCommitSetHasStoredIt`, `sim.TestOnlyTheFirstWriterFenceWaitsForTheArchive`.
