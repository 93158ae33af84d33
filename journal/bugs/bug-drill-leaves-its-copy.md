# A drill left its decrypted copy of the database after SIGHUP

**Found by** a model tester (`drill-leaves-its-copy-after-hangup`).

**Cause.** Only SIGINT and SIGTERM canceled a command, so the deferred removal never ran. Nothing removed the copy after SIGKILL or a power cut either.

**Fix.** SIGHUP cancels every command too, unless `nohup` ignores it. A drill locks a file beside its directory, and the next drill there removes each directory of its user whose file is not locked.

**Cost.** None.

**Tests.** `restore.TestDrillRemovesOnlyTheCopyOfAKilledOne`, and `deployment.TestHangupEndsACommandCleanly`.
