# The fence passed for an asynchronous primary that answered the receiver

**Found by.** A model tester of the clients and connectors.

**Symptom.** The fence exited with 0 and returned commits were lost: in a smart shutdown with German messages, with a default that was set under an earlier fence, and after the crash of a fenced primary that was known to be asynchronous.

**Cause.** The shutdown was recognized by its English text. Of a refused server, the receiver read only two settings, and kept the result in memory.

**Fix.** A refusal with that SQLSTATE counts as a shutdown unless it is recognizably a start. The receiver and the fence run one complete check, and store its result in the log.

**Cost.** A second connection in each attempt on a fenced primary. A setting that is corrected under a fence stays an exception until the database has attached again.

**Test.** `TestShutdownIsRecognizedInAnyLanguage`, `TestPostgresCheckOfAFencedPrimaryIsCompleteAndOutlastsIt`
