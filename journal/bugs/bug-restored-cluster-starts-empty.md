# A cluster that was restored from the archive could start at offset 0

**Found by:** a model tester of the operator's tools.

**Symptom:** After `init --from-archive`, nodes whose `data_directory` named an empty disk formed a writable cluster with an empty log. `status` then said that the old cluster's objects could be deleted.

**Cause:** Only the bundles' `data/log` knew where the log ends: the first appointment ignored the end that the configuration records for the last ancestor. `install` also skipped the bundle's data if the disk had any entry but `lost+found`, or if an earlier copy had been interrupted.

**Fix:** No first primary is appointed, even by an override, from a log that ends before the inherited end; `status` names the remedy. `install` skips the data only if the directory has one of the bundle's own entries, and marks a copy as unfinished until it is whole.

**Cost:** None.

**Test:** `TestRestoredClusterStartsOnlyFromTheInheritedLog` and `TestInstallCopiesDataUnlessAProcessHasUsedTheDirectory`.
