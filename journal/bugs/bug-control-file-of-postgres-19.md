# PostgreSQL 19's `pg_control` was misread

**Symptom.** A valid `--target-time` was refused as before a backup of the year 2106.

**Cause.** The checkpoint's time was read at offset 64. Version 19 adds `logicalDecodingEnabled` and widens `nextMultiOffset`, which moves it to 72. Nothing read the file's version.

**Fix.** `pg_control_version` selects the layout, and an unknown one is refused. The headers of 19's development with 1902 and later have that layout, and a major version's number is fixed at its release.

**Test.** `TestControlFilesOfReleasedVersions` reads real files of 15, 17 and 18. No build of 19 was available, so `TestControlFileOfVersion19AndOfUnknownVersions` encodes the fields of its header.
