# The fence trusted the pin of a server that was starting

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** A host rebooted, and started PostgreSQL without the options. The fence passed during its crash recovery, and the server then returned commits.

**Cause.** The answer "starting up" counted as silence.

**Fix.** It counts as an answer. The fence waits until it can check the server, and otherwise refuses. My first fix took an answer with a detail for a standby's, and passed its test against a mock. But a crash recovery answers "not yet accepting connections" too, as the tester's script showed.

**Cost.** A failover waits for the old primary's crash recovery, or for an operator to stop it. One that is restarted as a standby with over 64 open subtransactions never opens, and must be stopped; the refusal says so.

**Test.** `TestPostgresFenceTrustsNoPinOfAServerThatIsStarting`
