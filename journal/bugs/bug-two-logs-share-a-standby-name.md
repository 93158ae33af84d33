# A receiver of another log confirmed commits after a fence

- **Found by:** an independent model tester.
- **Symptom:** two logs were attached to one database with the same `--application-name`. The fence of one passed, and a later `COMMIT` returned. With the same slot too, the second receiver took the slot once the fence had freed it.
  A log that is renamed to `NAME.old-ID` gets into that state without a mistake, since it stays attached under the name that the other log now has.
- **Cause:** only the documents forbade it, and the check of standbys exempted every walsender that looks like a receiver's.
- **Fix:** a named log has only its own slot and name. The commands and the receiver itself refuse any other.
  `default` keeps its free names, which earlier releases allowed, so the check also finds a receiver with a second slot, and one that has confirmed WAL which the log lacks.
- **Cost:** two receivers of one log with different slots now count as an exception.
- **Remains:** `default` with the slot and the name of another log can take the slot after the fence's check, or hold it without having confirmed anything. It then is a replication client that takes the name, which the README's limits describe.
  A `postgres receive` keeps the name with which it started.
- **Tests:** `TestPostgresNamedLogTakesNoNameOfAnotherLog`, `TestPostgresFenceRefusesAReceiverOfTheSameNameWithAnotherSlot`, `TestPostgresFenceRefusesWhileAnotherLogHasTheSlot`
