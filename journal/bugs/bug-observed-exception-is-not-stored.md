# An exception that the receiver had read was not stored

[The fence now passes only on proof](../postgres-fence-proof.md), which replaces the design below.

**Found by.** A model tester of the clients and connectors.

**Symptom.** The receiver logged `commits are not protected`, and the server crashed during the stream's first check. The fence exited with 0, and 99 of 100 returned commits were lost. The same happened if the log refused writes meanwhile, and the receiver then restarted.

**Cause.** Only a completed check of a running stream was published and stored, and a failed append was not repeated. While the log was unreachable, the receiver read no settings at all.

**Fix.** The server's own exception is in the state that accompanies the first WAL. Whatever a session has read is reported when it ends, and appended after each attempt until the log has it. The receiver goes on checking its server while the log is unreachable, also on a new connection, which the first fix omitted. One that has never streamed stores what it read if the address, system ID and timeline are the log's.

A receiver that ends before the log accepts writes again takes the exception with it. So the fence [trusts a stored check only if the log has kept running](bug-fence-trusts-check-across-a-gap.md). These were rejected:

| Option | Verdict |
|---|---|
| A local file | `postgres receive` has no directory, the host is usually lost with the database, and a former primary of the log cannot append. |
| The witnesses | It needs a new kind of change that a `writer` may make, and they can be part of the outage. |
| `unverified` after every outage of the log | The loss of a site stops the log and the database together, so it would block that failover. |

**Cost.** One more read of the log's end after a stream that had an exception, and one more query of its bounds before each session.

**Test.** `TestPostgresReceiverChecksANewConnectionDuringAnOutageOfTheLog`, `TestPostgresExceptionOutlastsACrashDuringTheFirstCheck`, `TestPostgresExceptionDuringAnOutageOfTheLogIsStoredAfterIt`, `TestPostgresRefusedSnapshotStoresNoException`, `TestPostgresReceiverReportsNoExceptionOfARefusedSnapshot`, `TestPostgresFenceSeesAnExceptionOfAReceiverThatEndedInAnOutage`
