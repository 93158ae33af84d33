# Documented steps for keys and pgBackRest failed

An independent model tester compared the manual's steps with what the programs require.

- `epochlog install` copied `archive.toml`, but not the key files that it lists by relative paths. The node then could not upload, and a restored one could not read its archive.
  It now copies those in the bundle, and never overwrites one (`TestInstallCopiesTheEncryptionKeysOfTheBundle`). The steps for the backup timer had the same omission.
- The `restore_command` for pgBackRest lacked the trap, so `restore-wal` refused it and the recovery failed. The test had bypassed `--recovery-option`, and now uses it.
  pgBackRest does not escape the value, so the quotes are doubled.
- A refusal of `policy set archive_key` quoted the value, which is the secret if the operator has pasted the key's file. It reached neither `history` nor a server's log, only the command's stderr.
