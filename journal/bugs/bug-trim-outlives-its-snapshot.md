# A trim outlived the snapshot before it

- **Found by:** a model tester of clients and consumers.
- **Symptom:** `kvstore compact` ran while the remote site lagged, and the main site was lost. After the override every record was trimmed, and no key was readable. A restore from the archive did the same if the snapshot's segment was not uploaded yet.
- **Cause:** a trim took effect everywhere at once. The override and the restore clamped it to the end of the surviving log.
- **Fix:** [a release waits for the log that justifies it](../release-order.md). A restore ignores a trim beyond the archive's end, as 0.4.0 may have recorded it.
- **Cost:** see that file.
- **Test:** `sim.TestOverrideRevertsTheTrimThatItsAppointeeLacks`, `sim.TestRandomFaultsWithLaggingSites`, `provision.TestRestoredClusterInheritsOnlyATrimWhoseLogIsArchived`.
