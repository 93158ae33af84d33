# One unreadable object blocked all backups, or went unnoticed

- **Found by:** a model tester (`backup-with-unreadable-part-stays-restorable`, `one-unreadable-descriptor-blocks-all-backups`, `lost-descriptor-breaks-window-unreported`, `missing-old-key-blocks-newer-backups`).
- **Symptom:** HTTP 500 for a part left the backup `restorable`; for a descriptor it failed every command. A lost descriptor made a backup `incomplete`, and a day later deleted. A lost old key blocked newer backups.
- **Cause:** backups did not use the segments' rule for a refused object, one object alone marked completion, and every view read the log's first record.
- **Fix:** `Snapshot.ReadObject` applies that rule. The descriptor has a copy, which `backup create` also adds to older backups. A missing key or a later format gives the state `unreadable`, and a search steps over the objects of a missing key.
- **Cost:** one small object for each backup. A deletion by 0.4.0 leaves it, and the next `backup create` a day later removes it.
- **Test:** `backup.TestOneUnreadableObjectConcernsOnlyItsBackup`, `backup.TestMissingKeyConcernsOnlyItsBackups`.
