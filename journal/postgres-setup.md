# Setting up a stock database

## Problem

Protecting a database took a role, two lines of `pg_hba.conf` for each node, five parameters, an attachment and a restart, from three pages. Patroni added eight keys.
The order mattered: `synchronous_standby_names` before the attachment blocks every commit, including that of the `CREATE ROLE` which would end the wait.

## Decision

One table in `internal/postgres/setup` has 24 requirements in five stages. A check returns the problem together with its correction, so `doctor`, the printed plan and `--apply` cannot disagree.
`--apply` inspects again after each correction, and works only on the first stage that has a finding. No rule about the order is written anywhere else, and an interrupted run is simply repeated.

The checks of defaults, subscriptions, standby names and the pin are the receiver's own functions. The last word is the receiver's report, which includes its test `COMMIT`.

| Question | Options | Choice |
|---|---|---|
| How to avoid blocked commits | Set the name first, and roll back after a timeout. Or attach first. | Attach first. A rollback does not run if the command is killed. Both the log and `pg_stat_replication` must show the stream, and the system IDs must be equal, since the log may stream from another server. |
| How to write `pg_hba.conf` | A local file needs an admin certificate on the database's host. `lo_export` and `COPY TO` a file truncate it, so a full disk leaves no rule. `COPY TO PROGRAM` appends. | Append. |
| Where the rules go | First always works, but overrides an operator's `reject` or `cert` rule. | Last. If an earlier rule refuses the role, the lines are only printed. |
| The password | Send it, or a SCRAM verifier. | The verifier, since `log_statement` would record the password. A password that the nodes may be using is never changed: their next login would fail, and block commits. |
| The slot | Create it, or leave it to the receiver. | The receiver. A slot without one retains WAL until the disk is full. |
| Patroni | Call its REST API, or print. | Print. The API needs credentials of its own, and cannot change `bin_dir` or `pre_promote`. Its dynamic configuration is read from `patroni.dynamic.json` in the data directory. |

## Wrong guesses

- The restart command first repeated `postmaster.opts` as it was, as `pg_ctl restart` does. That file has no escapes, and the shell ran a `$(...)` in the test's directory name. Each argument is now quoted anew.
  `pg_ctl` has the same flaw with `--pgdata`, so the command uses `PGDATA`.
- The order of the corrections seemed enough. But each reload also applies an operator's earlier edit of `synchronous_standby_names`, so that is checked first.
- The receiver's kind of connection, `replication=database`, cannot be used: with `wal_level = minimal` the server has no walsender.

## Limits

A synchronous standby of the log reports a failed login only once the attempt has ended. If a firewall drops its packets, that takes 5 s, and `--apply` may finish sooner. `doctor` and `check` then name it.
