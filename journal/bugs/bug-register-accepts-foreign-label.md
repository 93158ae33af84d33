# `backup register` accepted another database's label

- **Found by:** the review of known bugs (`known-u4-register-accepts-foreign-label`).
- **Symptom:** `postgres trim` then released the WAL of the only real backup.
- **Cause:** a label has no system ID, and two new databases have equal LSNs.
- **Fix:** the ID comes from `global/pg_control` beside the label, or from `--system-id`. The label's time cannot replace it: it has whole seconds and an ambiguous zone.
- **Cost:** a script that pipes a label needs the flag.
- **Test:** `postgres.TestPostgresRegisteredPgBackRestBackupReleasesLogAndRestores`.
