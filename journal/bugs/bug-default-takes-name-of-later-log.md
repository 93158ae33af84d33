# `default` could take the standby name of a log that was created later

**Found by.** A model's review of the documented limits; a model tester then reproduced it.

**Symptom.** The receiver of that log confirmed commits after a fence of `default`.

**Cause.** The name was compared only with the logs that existed, and only for `default`.

**Fix.** A new set-up of `default` refuses each name that starts with `epochlog_`. An existing one keeps its name, and `attach` then refuses the named log.

The same happens with `default` of a second cluster, which no name can prevent. So the receiver of an empty log never takes a slot that it has seen another live client hold, unless that client reports to its own log. It remembers that only while it runs.

**Cost.** To move a database to a new log while the old receiver still runs, drop the slot after stopping that.

**Test.** `TestPostgresNamedLogTakesNoNameOfAnotherLog`, `TestPostgresNamedLogIsNotAttachedWhileDefaultHasItsName`, `TestPostgresReceiverOfAnotherClusterTakesNoSlotAfterAFence`
