# The fence skipped the WAL of a promoted server

**Found by.** An independent model tester, from reading.

**Symptom.** A pinned standby was promoted and took the old primary's address. Before a receiver reached it, it committed between two restarts, or with a default that was set and reset without the log. A second fence exited with 0.

**Cause.** The fence read its settings, but compared the start time and scanned the unsaved WAL only on the log's own timeline.

**Fix.** Both also apply on a descendant of that timeline. The server must have been pinned and running since its promotion, or be unchanged since a stored check. An exception withdraws the stored pin, so that the refusal outlasts the server.
That needs `--dsn`, or a receiver that has accepted the server. The first version applied it always, and refused the fence that puts a server without a pin into service at the old address, as after a restore.

**Second fix.** At another address the fence did not find the server, and took it for lost. It also ignored that server if its own replica had never followed it, or if it had no `--dsn`.
The log stored one bit, whether the last replica was pinned. It now stores each replica of a passed fence, with its addresses and start time, until a receiver accepts a server. Each is an old primary to the next fence:
it is checked if it answers, and otherwise must have been pinned, unless it is still the same standby.

`--dsn` is usually local, so the addresses come from `listen_addresses`, with the machine's interfaces for a wildcard. The hosts that the receivers list are tried too, which covers a translated address.
Ignoring the stored pin instead would refuse each second failover that precedes the receiver's first check.

**Tests.** `TestPostgresFenceChecksAPromotedServerBeforeTheLogHasItsTimeline`, `TestPostgresFenceNeedsProofOfTheReplicaOfAnEarlierFence` and `TestPostgresFenceChecksAPromotedServerThatAReceiverLists`. They run on one machine, so the interfaces have only a unit test.
