# A restored cluster copied the whole archive to every node

- **Found by:** a model tester of the operator's tools.
- **Symptom:** under `history_until_trim` or `history_age`, the nodes filled their disks with log that the lost cluster had released, and writes were refused.
- **Cause:** the archive recorded only forced trims, and inherited log had no age.
- **Fix:** the uploader records the last trim too. The first configuration takes that, and the ages that the log had at the archive's last record, in steps of a quarter. A time in the future counts as now.
- **Cost:** one listing for each audit of a trimmed log. An archive that only an earlier release wrote has no such record, so trim the restored cluster again.
- **Test:** `provision.TestRestoredClusterInheritsTheTrimAndTheAgeOfItsLog`, `history.TestAgeWindowCoversNoOlderInheritedLog`.
