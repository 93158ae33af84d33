# One file that could not be written or deleted stopped all deletion

**Found by** a model tester of the storage layer.

**Symptom.** With one read-only segment, or a bad sector in the manifest, no released file was deleted. The volume filled, and `check` said OK.

**Cause.** `Maintain` returned at its first error, before the other files and the refresh of the free space.

**Fix.** A file that cannot be opened is unlinked. One that cannot be unlinked is retried in turn, counts as no free space, and is named by `check` as `maintenance_failed`. A failed step no longer skips the others. A failed write of the manifest ends the process, as any other failed write does.

**Cost.** A node must still rename every segment file to discard its whole log. It exits with the name of one that it cannot rename.

**Test.** `TestFileThatCannotBeDeletedCostsOnlyItsOwnSpace`, `TestWriteErrorOfTheManifestIsFinal` and `TestCheckNamesAFileThatCannotBeDeleted`.
