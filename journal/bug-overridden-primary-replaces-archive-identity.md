# An overridden primary replaces a deleted archive identity (open)

- **Found by:** the simulator, seed 56000800 of `TestRandomFaultsWithAnArchive`.
- **Symptom:** every node refuses the store with "its identity is X, expected Y". Uploads stop, and the nodes hold the log. No record is lost.
- **Cause:** the primary was cut off with its commit set before the archive's identity was agreed. An override replaced it, the new cluster began to archive, and `clusters/CLUSTER.json` was deleted.
  The old primary still took its configuration for the newest, so it skipped `CheckUnused` and created an identity.
- **No fix was tried.** That exemption lets an operator set `archive_url` to a store that has lost its identity. Only the witnesses could tell the two cases apart.
- **Test:** the marked `archive.TestOverriddenPrimaryCreatesNoSecondIdentity`, which also shows that deleting the wrong identity ends the fault.
