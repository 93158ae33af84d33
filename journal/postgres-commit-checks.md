# What "commits wait for the log" covers

> **Partly replaced.** [postgres-fence-proof](postgres-fence-proof.md) replaced what this says about the fence, privileges and duplicate standbys.

## The problem

On 9caaa5da337e, the receiver and the fence read two settings of the server. `status` said that commits wait, and the fence passed, while the fenced primary returned commits:

- after `ALTER DATABASE` or `ALTER ROLE ... SET synchronous_commit = local`;
- with `FIRST 2 (epochlog, replica)` and two standbys named `replica`, since `SyncRepGetCandidateStandbys` counts connections, not names;
- under Patroni 3.1.2 to 3.3.1, on the promoted server.

## Defaults and standbys

A physical replication connection takes no SQL, and no default of a role applies to it. So the receiver opens a second kind, `replication=database`. `pg_db_role_setting` and the
`application_name` of each walsender need no privilege. Values are stored as typed, such as `OFF` or `0`. A walsender's state does need one, so a duplicate must be seen twice, 200 ms apart:
another receiver tries the server under the same name for a moment.

The earlier docs asked only for a `replication` line in `pg_hba.conf`. Such a receiver still streams, and `status` claims nothing. Failing a fence with `--dsn` for that
would have stopped every automatic failover after the upgrade, and the replica shows the same defaults, so it passes.

`postgres receive` exits when commits do not wait, but not for these exceptions: one role's default would then stop the commits of all others.

## How the fence learns of the old primary

| Option | Verdict |
|---|---|
| The receiver's last report | It can be 10 s old, so a fence right after `ALTER ROLE` passes. |
| Check every second | Two logins a second fill an audited server log. |
| The fence connects to the old primary | `pg_hba.conf` need not allow it. |
| Ask the receiver through the log's primary (kept) | The reply to its next report carries an ID, and its result repeats it. It adds up to 0.5 s to a fence, or 2 s if the server has just gone silent, and nothing once the receiver is detached. |

The result outlasts the connection, but not the receiver. Storing it in the log would close that gap, at the price of a new record kind.

## Patroni

From 3.1.2 to 3.3.1, a leader outside `synchronous_mode` removes `synchronous_standby_names` from `postgresql.conf`, and a replica keeps it. So the replica looks safe until
it is promoted. `postgresql.auto.conf` overrides that file, and Patroni edits only recovery parameters there. Requiring it under every version would have broken working
installations, so the fence asks the Patroni among its ancestors for its version, and only if that file lacks the setting.

## An invalidated slot

PostgreSQL 15 revives an invalidated slot, and 18 refuses it. 16 and 17 stream from it and advance it, but skip it when they compute what to retain. It has no `restart_lsn` until it is
advanced, so the receiver replaces any slot without one. One that an earlier receiver has already advanced shows only in SQL, as `unreserved` without a `safe_wal_size`.
