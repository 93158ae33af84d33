# A name that is not UTF-8 lost its exception with a new receiver

**Found by.** A model tester of the clients and connectors.

**Symptom.** In a LATIN1 database, a role with a non-ASCII name had a corrected default and an open connection. After a switchover of the log, the fence exited 0 and that connection's commits were lost.

**Cause.** The state is stored as JSON, which replaces each invalid byte with U+FFFD. The next receiver compared that name with the server's bytes.

**Fix.** The name of a default is always built with the same replacement.

**Cost.** Names that differ only in such bytes share an exception. `--accept-async` takes the name as `check` prints it.

**Test.** `TestPostgresNewReceiverKeepsTheDefaultsOfNamesThatAreNotUTF8`
