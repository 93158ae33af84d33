# A change of archive_url invalidated inherited cursors

**Found by** a model tester of the operator's tools.

**Symptom.** In a restored cluster, every cursor of an inherited record was `diverged` after `policy set archive_url`.

**Cause.** The log's ancestors were part of the archive's state, which that change resets.

**Fix.** The configuration keeps them as `former_ancestors`, which only the check of cursors reads.

**Cost.** A cluster that changed its URL under an earlier release has lost the list. The [archive stores it too](bug-restore-drops-former-ancestors.md).

**Test.** `topology.TestInheritedCursorsOutliveChangesOfTheArchive`
