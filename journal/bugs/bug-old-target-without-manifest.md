# `restore-wal` misjudged a target without a manifest

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** An extracted tar backup of timeline 1 opened at an inherited target, without the later commits. On a later timeline, a new target with a zone name was refused as inherited.

**Cause.** Only the history file was consulted, and a time that did not parse counted as old.

**Fix.** A time or LSN is compared with the backup's checkpoint, a file that is older than the backup is inherited, and `recovery_target_timeline = current` is judged on timeline 1 too. For an edited file, the log stores the targets with which the database ran. Zone names, and the formats that do not depend on `DateStyle`, are parsed. An unknown zone stands for every offset, and is refused as unreadable only if that leaves the answer open.

**Second fix.** An earlier release's log has no such record, so in its backups an inherited `immediate` or name on timeline 1, in an edited file, still passed for a new one.
A target is now new, inherited or of unknown origin, and only the first passes. The same applies if no check had succeeded when the backup's segment began.

**Cost.** Such a recovery needs its target on the server's command line, a manifest, or `postgres restore`.

**Test.** `TestPostgresRecoveryRefusesAnOldTargetWithoutAManifest`, `TestPostgresRecoveryRefusesAnOldTargetInAnEditedFile`, `TestPostgresRecoveryRefusesATargetInAFileIfTheLogHasNoTargets`, `TestParseTargetTimeKnowsZoneNames`
