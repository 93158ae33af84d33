# An object that was damaged on its way to a directory counted as a copy

**Found by.** A reading of the limits: only an object's index was read back, so damage at upload was no inherent limit.

**Symptom.** A byte that changed between the uploader and the device or NFS server went unnoticed. The nodes then released that log.

**Cause.** Each S3 request has a Content-MD5 that the store compares, and each batch is verified just before it is written. A file system compares nothing.

**Fix.** After each sync, at most 4 MiB, the upload drops the cached pages, reads those bytes back and compares a CRC-32. A file that differs gets no key, and the upload fails as `archive_damaged`. This covers backups and documents too.

**Rejected.** Reading every S3 object back. It doubles the traffic, and only repeats the store's own comparison.

**What remains.** Damage after the upload, and a device or server that answers the read from a cache of its own.

**Cost.** A directory store reads each byte that it writes. The rate was not measured, since the machine was overloaded. Commits do not wait for it.

**Test.** `TestFileThatIsDamagedOnItsWayGetsNoKey`.
