# A running backup ignored a new `archive_url` or `archive_key`

- **Found by:** model testers (`backup-during-url-change-is-reported-restorable`, `running-backup-ignores-new-key`).
- **Symptom:** it reported a backup that nothing restores, or stored later rows in plaintext.
- **Cause:** the configuration was read once.
- **Fix:** it is read again after each part is filled and before that is stored, and after the descriptor. A periodic check would leave a period of plaintext.
- **Cost:** up to one linearizable read for each 7 MiB; concurrent parts share one.
- **Test:** `backup.TestNoPartIsStoredAfterAChangeOfTheStoreOrTheKey`.
