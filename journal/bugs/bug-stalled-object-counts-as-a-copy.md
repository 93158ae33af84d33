# An archived object whose reads hung counted as a copy

- **Found by:** a model tester of the operator's tools.
- **Symptom:** for the 30 s of the diagnosis, the nodes went on releasing that object's log. A reader gives up sooner, so plain reads never reported the object, and `check` stayed OK.
- **Cause:** only a read that had [timed out twice](bug-hung-object-taken-for-outage.md) made its object a suspect.
- **Fix:** a node reports each read without progress for 1 s, and every node keeps that log until the read has a result. If the reader gives up, the node repeats the read in the background. Only a failure makes a suspect.
- **Failed attempt:** the stall itself made a suspect. With 1.3 s to the first byte, the uploader reread intact objects instead of uploading, and fell 40 s behind in 40 s. In the next attempt, a switchover ended the hold; a new primary now [inherits it](bug-restart-ends-hold-of-bad-object.md).
- **Cost:** an optional field in the archive's report and order. A node whose disk is about to fill does not keep that log.
- **Test:** `archive.TestHungObjectIsReportedAlthoughItsReaderGivesUp`, `archive.TestSlowObjectIsNoSuspect`, `history.TestMembersKeepTheLogOfAnObjectWhileItsReadStalls`, `archiver.TestLogIsHeldUntilItsCheckIfItsReporterIsGone`.
