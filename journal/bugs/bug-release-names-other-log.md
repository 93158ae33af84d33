# A release gave up other log than the archive lacked

- **Found by:** an independent model tester, on real processes and in the simulator.
- **Symptom:** a lost object was recorded as a gap, so `verify` exited with 0 and `check` did not report it as missing. In the last row, a node released the last intact copy of log that the plan had not named.
- **Cause:** a release still guessed wherever the primary lacked a fact.

| Case | The guess | Fix | Test |
|---|---|---|---|
| After an override in an outage, or during the first listing | All log of the nodes is unarchived | Name only what is known. With no known end, the hold ends and the hole is reported as missing | `sim.TestReleaseAfterAnOverrideInAnOutageGivesUpNoArchivedObject`, `archiver.TestReleaseDuringTheFirstListingNamesNoUnlistedLog` |
| A restored cluster, before it reaches its store | The archive starts at the released offset, so all inherited log precedes it | The first configuration has the range before the inherited log. A release starts at the ancestor's end | `archive.TestReleaseBeforeARestoredClusterReachesItsStoreGivesUpNoInheritedLog` |
| `archive_on_full = gap` | The policy accepts every known loss | It names only held log | `sim.TestArchiveOnFullAcceptsNoLossOfAnOlderObject` |
| More than 8 held ranges | The objects between them may be given up | None are merged. A release ends with the last range that fits, and is repeated | `archiver.TestReleaseOfMoreHeldRangesThanFitNamesOnlyTheOldest`, `sim.TestReleaseOfManyHeldRangesIsRepeatedAndNamesNoIntactObject` |
| An override, or a change of `archive_url`, while the plan waits for its confirmation | The offsets still name the same records and archive | The change carries the forced term and the archive's generation, and is refused under others | `topology.TestReleaseIsRefusedForAnotherLogOrArchive`, `sim.TestReleaseAfterAnOverrideInAnOutageGivesUpNoArchivedObject` |
| A suspected object, after a restart in an outage | A release ends every suspicion before its offset | It names the suspected log, and ends only what it names | `sim.TestReleaseNamesTheSuspectedLogWhoseHoldItEnds` |

- **Cost:** after a release with no known end, the operator must run it again when the store returns, and the hole is recorded as a loss.
  4 of 700 seeds did that, so the simulator now permits the loss of exactly the log that the store lacked at such a release, and its operator repeats the command.
- **Cost of never merging:** with more than 64 scattered held losses in a store that refuses writes, the disks fill until the store is repaired or given up.
  Merging avoided that, but hid later losses, and refused writes are the smaller harm. `archiver.TestManyLossesDoNotKeepAReleaseFromFreeingTheDisks` therefore holds 32 of its 501 ranges, not 251, and now permits no intact object in a release.
- **Rejected:** `if_epoch` for the plan. The primary commits suspects every 5 s in an outage, so a confirmation would often fail.
- **Later:** `Archive.Suspected` is merged to 32 ranges, and a release by a new primary named the log between them too. The record now says whether it was merged. Such log stays held until it is read, or a disk fills, and no release names it
  (`archiver.TestReleaseAfterAFailoverNamesNoLogBetweenMergedSuspects`). Naming no suspected log at all was simpler, but would have made the common release free no disk.
