# An override did not cut what a restored cluster counts as inherited

**Found by.** A model tester, on real processes.

**Symptom.** A restored log lost all disks, started again at offset 0, and took fewer records than it had inherited. The nodes released those within seconds of a `history_age` of 30 s. The next `init --from-archive` took the cluster for a drill, and restored its ancestor without them.

**Cause.** The override kept `Ancestors[].End` and `InheritedAges`, so new records at those positions counted as inherited.

**Fix.** The override cuts both (`GateInheritanceCut`). The stored identity is immutable and keeps the old end, so a reader of the store ends the inherited log at the first term that is later than all of the ancestor's. That part needs no finalization.

**Cost.** None.

**Test.** `TestOverrideCutsTheInheritedLog` and `TestRestoredClusterWithRecordsBeforeItsInheritedEndIsNoDrill`.
