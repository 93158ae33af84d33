# A restart of the log's standbys made the fence refuse

Fixed since [the fence passes only on proof](../postgres-fence-proof.md), which replaces the design below. The rule on outages is gone. Test: `TestPostgresFenceOfAnIdleDatabasePassesJustAfterStandbysRestarted`.

**Found by.** A model tester of the PostgreSQL connector.

**Symptom.** The log's standbys restarted one at a time while the database was idle. The database and the log's primary were then lost together, and the fence failed with `unverified`. Nothing was lost.

**Cause.** The fence takes a primary that started after the log's last WAL for a sign of an outage, in which a check may not have been stored. An idle database does not advance that time.

**Fix.** The log's primary tells the receiver when it last connected to a standby. After each such connection, the receiver checks the server, and if that succeeds, appends its state twice.
No other writer appends two equal states in a row, so the fence counts their timestamp like that of WAL.

**Failed attempts.** None. A periodic record was rejected, since every reader of an idle log's end would have to step over all of them.

**Cost.** One check and two records for each connection to a standby, and one JSON field. No record has a new format. The fence still refuses if both are lost within about a second of the restart, or if the new primary's clock is ahead by more than that delay.

**Test.** `TestPostgresFenceOfAnIdleDatabasePassesAfterStandbysRestarted`, the marked `TestPostgresFenceOfAnIdleDatabasePassesJustAfterStandbysRestarted`, and for an outage `TestPostgresFenceTrustsAStoredCheckOnlyIfTheLogKeptRunning`
