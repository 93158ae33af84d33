# Four ways to give up a copy before another was verified

- **Found by:** model testers of the core, by reading and on real processes.
- **Symptom:** a removal or a shorter window lost a segment whose other copy had a flipped bit. It took a successor that was down for 10 s, the removal of a stopped member, a removal right after a shorter window, or damage in both a successor and the archive.
- **Cause:** a silent successor counted as having no claim. A stopped member left at once. A retiring member had the archive verified only for its present window. And the archive was spared the read because of the successor, but then counted in its place.
- **Fix:** a successor counts until it has lost its hold, unless the archive is verified instead. A stopped member with a longer window, or with the log of a former one, retires first; the log of any other is on the commit set, which has an intact disk. A retirement includes the log of a shortened window. The archive is no copy of log that was left to a successor.
- **Cost:** such a change waits for a stopped successor. The removal of a stopped member with a longer window takes a second epoch, and its hold lasts until then.
- **Test:** `sim.TestCopyIsKeptWhileItsSuccessorIsStopped`, `sim.TestStoppedMemberWithTheOnlyIntactCopyIsNotRemoved`, `sim.TestArchiveIsVerifiedBeforeItHasTheOnlyCopy`, `sim.TestUnverifiedArchiveDoesNotReplaceTheCopyOfASuccessor`, `topology.TestStoppedMemberRetiresOnlyWhileItHasTheLogOfAShortenedWindow`.
