# Unencrypted objects were accepted in place of encrypted ones

**Found by** reading, and shown by a model tester (`known-d10-plaintext-replaces-encrypted-backup`).

**Symptom.** Someone without the key replaced a backup's parts by unencrypted ones. `backup verify` passed, and the restore had the changed row.

**Cause.** An object's name says whether it is encrypted, and objects from before the key must stay readable. Nothing said where those end.

**Fix.** The configuration records `Archive.PlaintextEnd`: the end of the log when every uploader has the key. That is in the confirmation of a new archive, or once the uploader has finished a step in the
current epoch. The nodes and the commands ignore an unencrypted segment that ends later, so the uploader stores that log again or reports it as missing. An unencrypted backup whose WAL starts later is damaged.
It needs cluster version 2. An upgraded log gets its end at the finalization, so its earlier log stays replaceable until it expires.

| Rejected | Why |
|---|---|
| Refuse plaintext after any encrypted object | A repair encrypts an old segment, and the key can be unset, so intact archives of 0.4.0 have that order. |
| A time instead of an offset | The forger chooses the times in an object and its name. |
| A marker in the store, for readers without the cluster | Whoever can replace an object can delete the marker, and the archive then looks like one of 0.4.0. |

A reader without the cluster gets the offset from the index of the last encrypted segment that authenticates, so stripping it takes the removal of every segment since. The first version had left those readers unprotected.
Such a reader cannot tell a forged tail from the end of `archive_key`, and to ignore the tail would lose it silently. So it fails, unless its settings have `accept_unencrypted`.

**What remains.** A store without any such segment equals an archive from before the key, which must stay readable. A backup's descriptor is not authenticated.

**Cost.** One epoch for each log with a key. A reader with keys reads one more index, or lists the log if its last segment is not encrypted. 0.4.0 refuses the segments of a finalized cluster with a key.

**Tests.** `archive.TestUnencryptedSegmentAfterThePlaintextEndIsIgnored`, `archive.TestReaderWithoutTheClusterRefusesPlaintextAfterTheKey`, `postgres.TestPostgresEncryptedBackupRestoresOnlyWithItsKey`.
