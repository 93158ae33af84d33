# PostgreSQL with many logs

## Problem

With one log, the receiver's slot and standby name were both `epochlog`. With many, a forgotten or mistyped `--log` aims a receiver at another log, and an empty one accepts any database.
That receiver would wait as a spare for the slot, take it at the next failover, and confirm commits. The database's own log would lack them, and its fence would pass.

## Options

| Design | Verdict |
|---|---|
| The witnesses refuse a second log with the same host | It misses `postgres receive`, and a host's other names. |
| The witnesses refuse a second log with the same system ID | A staging copy has the ID of its original. |
| An empty log refuses a server that has the slot | So has the server after a start-over, and under Patroni. |
| A slot for each log, one standby name, and a refusal if another log's slot exists | It needs SQL before the first stream, two attaches race, and a stray slot would stop the right receiver. |
| **A slot and a standby name for each log** | Chosen. No check is needed: the server waits only for the name in its own setting. |

The cost is that each database's settings name its log. `attach` prints the name, `wrap` writes it, and a mismatch is reported with both names.
It also protects where the system ID does not: a fence of a copy's log refuses the original's replica, whose commits would not wait for that log.

The name comes from the log's name, not its ID, since operators write it in settings. So a log that is created again takes over its predecessor's slot, which would otherwise retain WAL forever.
Only a hyphen maps to an underscore without a hash, so `a-b`, `a_b` and `a.b` differ.

## `default` with the name of another log

`default` keeps its free names, which earlier releases documented. With the slot and the name of `orders`, its fence passed while the receiver of `orders` waited for the slot, and the next `COMMIT` returned.
A waiting receiver has no connection, so it is the same as any replication client that takes the name after a check.
A new `attach`, and `receive` into an empty log, now refuse a name that belongs to a log which they can list. Refusing it at every start would let the creation of a log stop another database's commits,
and refusing the prefix would break set-ups of earlier releases.

## Receivers in a node

A node lists its replicas four times a second, and starts a goroutine for each whose log is attached. That one follows the replica's own changes, so a failover does not wait for the list, and a log without a database costs no goroutine or timer.

## What cannot be mixed up

- The read-ahead socket's address includes the log's name. The other files of `restore-wal` are in the server's `pg_wal`, and the log is checked against that server's system ID.
- `postgres receive` and `postgres serve` are bound to the log's ID, and exit when it is deleted. `restore-wal` starts anew for each file, so it reads a new log of that name, which lacks the earlier WAL and says so.
- A standby whose log is unknown keeps serving, as in an outage, and cannot be promoted. Stopping it would let the deletion of a log stop a database.

## Check

The package's other tests were run once against a named log, with a patched fixture. That found one bug: the cursor of a trimmed end lacked the log, so `postgres receive` could not start a named log over.
The other failures were tests of the metrics and of `--archive`, which concern only `default`, and tests that the patch had missed.
