# Five ways to give up a copy before another was verified

- **Found by:** model testers of the core, by reading and on real processes.
- **Symptom:** a removal or a shorter window lost a segment whose other copy had a flipped bit. It took a successor that was down for 10 s, the removal of a stopped member, a removal right after a shorter window, damage in both a successor and the archive, or an archive that was added after the log was written.
- **Cause:** a silent successor counted as having no claim. A stopped member left at once. A retiring member had the archive verified only for its present window. And the archive was spared the read because of the successor, but then counted in its place. Its objects before its start offset were neither read nor held for a repair.
- **Fix:** a successor counts until it has lost its hold, unless the archive is verified instead. A stopped member with a longer window, or with the log of a former one, retires first; the log of any other is on the commit set, which has an intact disk. A retirement includes the log of a shortened window. The archive is no copy of log that was left to a successor, and is verified for all log that it keeps.
- **Cost:** such a change waits for a stopped successor. The removal of a stopped member with a longer window takes a second epoch, and its hold lasts until then.
- **Test:** `sim.TestCopyIsKeptWhileItsSuccessorIsStopped`, `sim.TestStoppedMemberWithTheOnlyIntactCopyIsNotRemoved`, `sim.TestArchiveIsVerifiedBeforeItHasTheOnlyCopy`, `sim.TestUnverifiedArchiveDoesNotReplaceTheCopyOfASuccessor`, `sim.TestArchivedLogBeforeItsStartOffsetIsVerifiedToo`, `topology.TestStoppedMemberRetiresOnlyWhileItHasTheLogOfAShortenedWindow`.
