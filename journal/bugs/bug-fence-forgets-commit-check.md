# The fence forgot the last commit check with its receiver

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** `status` said `COMMITS DO NOT WAIT`. After the log had lost the database and failed over, the fence passed, and a `COMMIT` returned.

**Cause.** The result was only in the receiver's memory.

**Fix.** The receiver stores it in the log, in a record that earlier releases skip. The fence reads that unless a receiver streams.

**Cost.** One small record for each WAL segment, and after a change one for each append until the segment ends. A setting that changes while no receiver reaches the server needed [another fix](bug-fence-ignores-reachable-primary.md).

**Test.** `TestPostgresCommitCheckCoversOldConnectionsAndOutlastsTheReceiver`, `TestSourceStateFormatVersion4`
