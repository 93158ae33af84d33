# A node whose `log/` was on another file system could not start after an override

**Found by** a model tester of unusual environments.

**Symptom.** Every start exited with "invalid cross-device link".

**Cause.** The quarantine is outside `log/`, and segments were only renamed into it.

**Fix.** After `EXDEV` the file is renamed into `log/quarantine/` instead.

**Failed attempt.** Copying the file, which [could fill the other volume](bug-quarantine-fills-volume.md).

**Cost.** Such a quarantine takes space on the log's volume until an operator deletes it.

**Test.** `TestQuarantineOnAnotherFileSystem`.
