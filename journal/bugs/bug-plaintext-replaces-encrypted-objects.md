# Unencrypted objects were accepted in place of encrypted ones

**Found by** reading (D10), and shown by a model tester (`known-d10-plaintext-replaces-encrypted-backup`).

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

**Open.** A reader without the cluster has no trusted copy of the offset. A store whose encrypted objects were all replaced equals an archive from before the key, so only the operator can rule that out.
A partial replacement could be detected, if each encrypted segment's index had the offset. A backup's descriptor is not authenticated either.

**Cost.** One epoch for each log with a key.

**Tests.** `archive.TestUnencryptedSegmentAfterThePlaintextEndIsIgnored`, `postgres.TestPostgresEncryptedBackupRestoresOnlyWithItsKey`, which also has the mark of what is open.
