# A directory with only `owner.json` kept its disk ID

- **Found by:** a model tester of [disk IDs](../disk-id.md), on real processes.
- **Symptom:** every file but `log/owner.json` was deleted on the whole commit set, before the witnesses had recorded a saved offset. They appointed an empty log, and 100 acknowledged
  records were lost without an override. 14876c23 refused that, unless `node.json` had survived too.
- **Cause:** the ID was taken from that file, whatever else the directory held.
- **Fix:** the manifest is written before the owner. So a recovery that finds neither a manifest nor a segment marks the owner as `emptied`, and the directory gets a new ID.
  It does so before it writes a new manifest, so a crash in between hides nothing.
- **Failed attempt:** removing the owner also removed the claim of another cluster, which `fault.TestNodeStopsWhenItsLogIsDeletedAndRefusesAForeignOne` caught.
- **Test:** `replication.TestDiskIDChangesOnlyIfTheLogDirectoryMayHaveBeenReplaced`.
