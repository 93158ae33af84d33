# The fence trusted a check across a time in which nothing was checked

Fixed since [the fence passes only on proof](../postgres-fence-proof.md), which replaces the design below. A stored check counts only for a pinned server, and the WAL shows each change of a default. Tests: `TestPostgresFenceSeesASettingThatNoCheckHasRead`, `TestPostgresFenceSeesAChangeOfTheCatalogThatNoCheckHasRead`.

**Found by.** A model tester of the clients and connectors, and a model from reading the code.

**Symptom.** The log refused writes, an operator cleared `synchronous_standby_names`, and the database crashed with the log's primary. The fence exited with 0, and 100 returned commits were lost.
It also passed if a setting was changed and corrected between two checks, while the log lacked the commits in between.

**Cause.** The absence of a stored exception counted as evidence that every commit had waited.

**Fix.** A check needs evidence that it covers the WAL that the log lacks. Otherwise the server is `unverified`.

- A server that answers must not have been reloaded or restarted since the previous check, whose `pg_conf_load_time()` the log stores. Otherwise, and at a new timeline's first check, the log must first save the WAL that the server has flushed.
- For a server that does not answer, the log's primary must have been running at the log's last WAL, or have had a streaming receiver since its start. After the loss of a host or a site, the node that takes over was running.

**Failed attempts.** The reload was first compared with the time of the log's last append. A tester showed that a backlog moves that time past the reload.

**Not fixed.** A server that is made asynchronous after its last check, and is then lost or cut off, leaves the log with the same records and processes as one that just crashed. Refusing both would block every failover.
That includes an outage of the log that loses the receiver, but does not restart the next primary. A default of a role that is set and reset between two checks needs no reload, and leaves no trace. The fence sees no reload if no check of the timeline was ever stored.

**Cost.** If the log's nodes restart and the database's host stays down, the failover needs `--accept-async unverified`. So does the loss of a host if the database has written no WAL since the log's next primary was restarted.
An old primary that answers as a standby passes, so Patroni recovers from a loss of power by itself. The second rule compares the clocks of two nodes.
A fenced primary that is reloaded while a commit waits makes the next fence refuse. The state's record has version 5, which the previous release refuses, so every program that reads the WAL must be upgraded before the receiver.

**Test.** `TestPostgresLaggingStreamDoesNotHideAReload`, `TestPostgresFenceTrustsAStoredCheckOnlyIfTheLogKeptRunning`, `TestPostgresFenceSeesAnExceptionOfAReceiverThatEndedInAnOutage`, `TestPostgresUnseenReloadCountsUntilTheLogHasTheEarlierWAL`, and the marked `TestPostgresFenceSeesASettingThatNoCheckHasRead`
