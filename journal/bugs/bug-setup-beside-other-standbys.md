# `postgres setup` could block the commits of a database that has standbys

- **Found by:** a model that ran it on a Debian cluster, and on a database with a synchronous standby.
- **The password:** with `--user replicator` and another password in the file, it replaced the role's password, since no node was using it. The standby was. After its next reconnection, every `COMMIT` waited.
  A present password is now never replaced. An MD5 verifier of the right password was reported as wrong; it is now accepted, or converted if a rule needs SCRAM.
- **`remote_apply`:** it was lowered to `on` without a question, although applications may rely on it. Where a role's default or the command line set it, the receiver was added to
  `synchronous_standby_names` anyway, and those commits would never return. Both steps now wait for the operator.
- **The pin:** for `ANY 1 (a, b)`, the printed restart named only the receiver, which dropped the other standbys. No command is printed until the list is chosen.
  On Debian, the printed options made `pg_ctlcluster` fail, since each needs `-o`. The exact line is now printed.
- **Test:** `postgres.TestPostgresSetupKeepsWhatOtherStandbysNeed`, `setup.TestPinKeepsTheOtherSynchronousStandbys`, `setup.TestMD5PasswordIsConvertedOnlyForSCRAM`.
