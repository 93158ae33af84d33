# A repeated attach reset the settings that it omitted

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** After `postgres attach --host NEW`, `--sslmode verify-full` was `prefer` again, and a server without TLS got the password.

**Cause.** The command built every setting from its flags' defaults.

**Fix.** It starts from the current configuration, and the plan names the sslmode.

**Cost.** Clearing the accepted exceptions needs `--accept-async ''`.

**Test.** `TestPostgresRepeatedAttachKeepsOmittedSettings`
