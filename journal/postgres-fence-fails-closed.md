# The fence fails closed

## The problem

[The fence passed on proof](postgres-fence-proof.md), but wherever a piece of evidence was missing, the code went on as if it had been good: an unread state was an empty one, a failed second scan left the first standing, a starting server was a silent one.
A model tester showed 13 ways to lose a returned `COMMIT` after exit status 0.

## The rule

`findMissingProof` is the only place that passes a server which no receiver has just checked, and its last case is a refusal. A pass needs all of these:

| Need | What is no longer enough |
|---|---|
| The server is pinned, or has shut down | A new check of an unpinned server. A reload a second later undid it. |
| Each answer has led to a complete check, with a scan of the WAL that the log lacks | "Starting up", a failed scan, a receiver's probe without a scan, an unreadable commit record |
| An unbroken chain since the last stored check | A state that could not be read, an outage of the log, a change whose result no catalog showed |

The same assessment runs before the fence is saved and after the replay. That replaced `recheckOldPrimary` and `confirmStoredState`, two weaker copies with rules of their own, and the 1 s after which the first ran at all.
Only a probe that has timed out is reused, for 1 s, so that a lost host costs one `connect_timeout`.

The comparison of reload times and the list of older statements stay, but only `status` and `check` need them, to describe an unpinned server.

## What is an outage of the log?

A pinned server that is restarted with other options, commits and is lost looks like one that was just lost. But an operator does that when the log is down, and the log can know that it was.

| Option | Verdict |
|---|---|
| Refuse whenever no receiver saw the loss | The host of `postgres receive`, or of the log's primary, is often the database's. No failover would be unattended. |
| The receiver stores its findings on disk | It helps only if the receiver has run. The case of the tester had none. |
| Heartbeat records in the log | They never let a log of an idle database rest, and stop with the receiver's host. |
| The earlier rule: the primary's process is older than the last WAL | It refused after a rolling restart with an idle database, and missed a standby that had waited for an hour. |
| A new primary compares its staleness as a standby with a limit, and marks the log (kept) | The mark outlasts later switchovers. A standby's own restart does not count, since it is fresh again before it leads. |

The limit is `failure_timeout` and 15 s. A failover takes about 2 s, and the loss of a site took 7.5 s in the tester's run. A pause of the primary's process counts too.
I assumed that a primary which cannot save leaves its standbys stale. It does not, as a second model tester showed: what its receiver had found was lost with it. So `Ship` now says that the primary is blocked, from cluster version 2 on, and that time counts too. A primary that stays marks such a period unless the receiver is its own.
The mark is a stored exception, `unobserved`. So it needs no new encoding, works before `upgrade finalize`, and makes the fence of 0.4.0 refuse as well. Fences and new sessions wait until it is stored.

A power cut is such an outage, and Patroni then starts the old primary as a standby, which no receiver attaches to. Without a further proof, each power cut would need an operator.
That standby has replayed all WAL that it wrote, so the fence scans it: no change of the catalog, and no commit after a shutdown checkpoint.
I found no query that tells it from a restarted replica at its address. Its slot would, but Patroni 3.0.2 drops that. `limits.md` lists this.

A receiver or a fence also sets the mark if the server answers and cannot be checked, as after a restart with `max_wal_senders = 0`. Otherwise stopping that server would turn a refusal into a pass.
I planned to set it too when a receiver sees "starting up". But a server whose disk has failed answers that just before it exits for good, and that failover must be unattended.

## A second fence

| Option | Verdict |
|---|---|
| Refuse it while the first replica may be promoted | The loss of a host just after its promotion would need an operator. |
| A new kind of record with the replica's identity | It would work only after `upgrade finalize`. |
| A lifting and the new fence in one append (kept) | The time becomes the later one. The stored successors give the identities, for a replica that is promoted after the second fence. |

## Would `remote_apply` reveal a session's own `SET`?

Under `synchronous_commit = remote_apply`, a commit record has the flag `apply_feedback`. If servers were pinned to that level, and the receiver reported saved WAL as applied, a record without the flag would be a commit of a lower level.
On PostgreSQL 15 with pgbench for 8 s and `autovacuum_naptime = 1s`, `pg_waldump` showed 3,956 commits with the flag and 30 without, although no session had changed the setting. I take those for autovacuum, whose workers lower the level themselves.

Not built, because:

- The record names no session, so those 30 look like a bypass. An alarm would need a guess from the relations that each transaction touched.
- It proves nothing for the fence. The commits that are lost are those whose WAL the log lacks, and a session may set the level just before the first of them.
- `on`, which is safe, lacks the flag too.
- Each other synchronous standby would delay every commit by its replay, and each server would need a restart.

It could be a warning of `check`, which would be a feature.

## Costs

- A running primary that is not pinned is refused. It must be shut down first.
- After a restart of the whole log, a database that stays silent needs `--accept-async unverified`.
- Each fence checks the old primary twice. If that server stops between the checks while a receiver runs, the second waits up to 5.5 s for the receiver's report.
- A receiver on a node that lacks the start of the current WAL segment reads one record from another node, and commits wait for that up to 3 s.
- The commit path has one more pass over the headers of each append of WAL. I did not measure it.
