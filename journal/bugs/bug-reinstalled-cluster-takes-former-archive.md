# A cluster that was installed again took the former cluster's archive for its own

**Found by.** A model tester, on real processes.

**Symptom.** All hosts were lost, and installed again from the bundles of `init`. The empty cluster had the same ID and term. It counted the archive's objects as its own, released new records without uploading them, and served the former records at their offsets. `check` and `verify` passed.

**Cause.** A log without an archive ID adopted the identity that it found in the store. Objects were matched by term and position, which both clusters share.

**Fix.** Until the configuration has an archive ID, a node accepts a store with objects of its log only if its own log continues the last one: that checksum covers all earlier log. After an override, it compares the last object of its own branch. It also refuses a store with a later term, unless there was an override. Otherwise it reports `archive_no_access` and names `init --from-archive`. No ID is confirmed, so the nodes hold the log, read nothing from that store and write nothing to it. No encoding changes.

**The same from old images.** A stopped cluster was copied, ran on, and was rolled back. It has the archive's ID and uses its next term again, at the same position: 200 of 300 offsets returned the former records. Comparing term histories would miss that. So the primary takes an extent that ends beyond its own log for a failed upload, and an uploader refuses an unknown last object that its saved log does not continue.

**What remains.** A log that returns to an earlier `archive_url` may have released all that the store has, so no checksum can be compared. It is accepted if the store's identity is older than that change. A reinstalled cluster passes this too, if it gets `archive_url` only after it has released more log than the former one archived, and at a later epoch. A cluster from old images is not caught if its log grows past the archive's end between a lagging uploader's listing and its report, or releases that position while the store is unreachable.

**Cost.** One listing for each check until the ID is confirmed. A node that lags behind the store's end is refused until it has caught up or learned the ID.

**Test.** `TestReinstalledClusterRefusesTheFormerArchive`, `TestReinstalledClusterRefusesAnArchiveOfALaterTerm`, `TestLogAcceptsItsOwnArchiveAgain`, `TestUploaderRefusesObjectsThatItsLogDoesNotContinue` and `TestArchiveThatEndsBeyondThePrimaryIsNoCopy`.
