# A node whose `log/` was on another file system could not start after an override

**Found by** a model tester of unusual environments.

**Symptom.** Every start exited with "invalid cross-device link".

**Cause.** The quarantine is outside `log/`, and segments were only renamed into it.

**Fix.** After `EXDEV` the file is copied durably, and then deleted.

**Cost.** Such a quarantine needs free space on the data directory's volume.

**Test.** `TestQuarantineOnAnotherFileSystem`.
