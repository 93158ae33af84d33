# The receiver's connection to PostgreSQL

## Problem

At `c337096ee795` the receiver worked with one well-configured primary, and little else. Each test below failed there, on PostgreSQL 15.18.

| Test | Seen at that commit |
|---|---|
| `TestPostgresReceiverFailsUnlessCommitsWaitForIt` | `replay_lsn` was set, and the only output without `synchronous_standby_names` was "streaming WAL". |
| `TestPostgresReceiverAttachesOnlyToThePrimary` | With two hosts it chose the standby, and exited with a false gap. |
| `TestPostgresStopsWhileTheLogRefusesWrites` | The server still ran 25 s after a fast shutdown, in both cases. |
| `TestPostgresReceiverAppliesWALSenderTimeoutToASilentServer` | Nothing after 25 s, with a timeout of 1.5 s. |
| `TestPostgresReceiverPrintsNoPassword` | Five of seven command lines printed it. |
| `TestPostgresRestoreFindsWALInALongerWindow` | The recovery aborted, although `west-1` had the WAL. |

## Commits that do not wait

A replication role cannot change the setting, so the receiver cannot make commits wait.

| Option | Verdict |
|---|---|
| Log a warning | Nobody reads the log of a unit that looks healthy. |
| Refuse to start | The documented order starts the receiver first, and scripts wait for it to stream. |
| Stream, but report no flush | The slot would fill the database's disk, and nothing would be safer. |
| Stream, log an error, and exit after a minute (kept) | The documented order works, and a forgotten step fails. Under a supervisor the WAL still reaches the log between failures. |

Being listed is not enough. `SyncRepGetCandidateStandbys` considers only connected standbys, so with `epochlog, replica` the replica acknowledges alone
whenever the receiver is away. The check is that the other names cannot make up the count. `pg_stat_replication.sync_state` would miss that, and needs SQL
and a privilege. `SHOW` works on a replication connection, but not during COPY, hence a second connection. It is not kept open, because it would hold one
of `max_wal_senders` and show as a standby. It cannot see a `synchronous_commit` set for a role, a database or a session.

The applied position is now 0, as with `pg_receivewal`. The price is that `remote_apply` waits forever, so the same check names it.

## Shutdown

`WalSndDone` exits only when the flush position equals what was sent. Otherwise it requests a reply, and each reply lets it request the next: that was the
spinning. Our replies also kept `wal_sender_timeout` from expiring. Requests are now answered by the next report, at most a second later.

My first plan was to recognize a shutdown by those requests. That fails once the client's buffer is full: the receiver then reads nothing, and the
walsender is stuck sending. A refused second connection is no signal either, because a smart shutdown refuses it too. So the receiver disconnects after 5 s
in which none of its pending WAL was saved, whatever the server does, and returns when those appends have results. That also frees the slot for a spare.
Reporting unsaved WAL as flushed would end the wait too, and lose commits.

One cost remains. If the log stalls for 5 s during a *smart* shutdown, the receiver cannot reconnect, and waiting commits stay until the shutdown is made fast.

## Several hosts

pgconn checks `target_session_attrs` with SQL, which a physical replication connection refuses. libpq uses the parameters `in_hot_standby` and
`default_transaction_read_only` that the server reports, and so does the receiver. It never attaches to a standby: `SyncRepGetStandbyPriority` returns 0
for a cascading walsender, so no commit could wait for it. It does not drop a slot that it finds on a standby, because failover managers copy slots there
on purpose. Without a `connect_timeout`, a silent first host used up the whole setup timeout on every attempt, so the default is 5 s.

"The first primary" was not enough either: after a promotion, the old primary may still run and come first. A server that is fenced or does not continue
the log is now skipped, and that is final only if every host was. The receiver learns of a fence from a refused append, so it leaves an old primary that
writes nothing only once that server writes WAL or stops.

## Passwords

Better redaction patterns cannot work, since in a malformed DSN any part may be the password. A parse error now keeps only pgconn's fixed words. Two other
paths printed it. `user= password=x` parses, with the password in the user's name, which the server repeats; such values are refused. And the usage errors
for a stray argument or `-dsn=...` quoted the command line.

## Longer windows

The search began at the first record of whichever node answered. Bisecting below it would ask every node at each released offset. Instead, only when the
target is earlier, it reads the record before its start, which any holder answers, and then that holder's first record. That takes at most one step for each node.
