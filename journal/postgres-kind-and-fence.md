# The log's kind, and the fence

> **Partly replaced.** The fence now also needs a proof that the old primary's commits wait: see [postgres-fence-proof](postgres-fence-proof.md).

## The problem

On c337096ee795, three ordinary actions lost commits that had returned. The tests of `test/postgres/kind_test.go` and
`fence_test.go` were run on that commit, with PostgreSQL 15:

| Test | Result on c337096ee795 |
|---|---|
| `LogRefusesOtherWriters` | `echo hello \| epochlog append` exits with 0. |
| `LogWithStrayRecordsRestoresAndResumes` | The recovery aborts with status 200. |
| `LogReleasesNoWALThatABackupNeeds` | `policy set history_bytes 1MiB` is committed. |
| `PromotionWithoutAFenceReplaysTheWholeLog` | The promoted standby has 1 row of 101. |
| `StandbyKeepsWALThatTheLogLacks` | Without `--skip-partial`, a standby that is ahead of the log does not open again within 90 s. |
| The two tests of `postgres fence` | The command does not exist. |

## Where the kind lives

| Option | Why not |
|---|---|
| A certificate role for the receiver | Every existing installation would need a new certificate, and an administrator could still append. |
| The primary checks each record's magic | It accepts `read \| append` of WAL records, and tells the witnesses nothing about trims and windows. |
| A field of the checkpoint | The witnesses decide trims and policies, and do not read the log. |
| An operator's command | Those who follow the earlier docs would stay unprotected. |
| **The configuration, proposed by the primary** | Chosen. |

A client declares the kind in its Hello. That guards against mistakes, not against a holder of a writer certificate who sets the
option on purpose. Only the primary can tell, atomically with its appends, that the log is empty, so it proposes the kind. From
the receiver's first append it refuses others, and it stores no WAL until the kind is committed. A failover in between ends the
claim and leaves no WAL behind.

Setting the kind also sets `history_until_trim`, so retention, `check` and plans needed no special case.

A configuration from c337096ee795 has no kind. Its primary classifies it once, by the first record that is not trimmed, and nodes
release nothing until then. The last record would not do, as it may be the stray one. A new cluster starts with the kind
`records`, so that no record's content can ever lock a log. By hand: a log that the binary of c337096ee795 wrote, with `hello` at its end and
`history_bytes` as its policy, was reopened. It refused an append before any receiver ran, resumed, and restored both rows.

The documented start-over is a plain trim of everything, which is also the worst mistake. It stays possible, but only at the exact
end and while no receiver is connected to the primary. The
start-over overrides the members' own windows: the search for a segment assumes that positions only grow.

## The last segment

`WaitForWALToBecomeAvailable` in PostgreSQL's `xlogrecovery.c` looks for a promotion request only after the archive and `pg_wal` have
failed, so a standby asks `restore_command` once more before it promotes. `--skip-partial` hid the last segment from exactly that
call. The flag had a reason, which the fifth test shows: PostgreSQL renames a restored file over its own, and a standby that
streams may have replayed more than the log holds.

Both are solved by comparing bytes. A recovery gets the partial segment unless its own file starts with the same WAL, in which case
status 1 makes PostgreSQL read that file. Comparing lengths would not do, since a recycled segment has full length and old content.
Outside a recovery the flag keeps its meaning, for scripts that copy complete segments.

PostgreSQL does not ask again if the promotion arrives while it replays a restored file, which a paused or delayed standby can do
for long. Only the fence's wait covers that.

## The fence

| Option | Why not |
|---|---|
| A conditional append with the log's last LSN | A pipelining receiver can move the end before each attempt arrives. |
| A field of the configuration | It needs the witnesses, the primary would have to parse WAL records, and the WAL's end would not be ordered with it. |
| **An unconditional record** | Chosen. The receiver's appends are conditional, so any other record stops them. Stray records and fences are skipped by the same code. |

Wrong first design: refuse all WAL of the fenced timeline. A standby that streams can be ahead of the log, and once promoted must
supply the rest of the old timeline. So the fence refuses *servers* on that timeline. That WAL would then hide the fence from a
receiver that reads only the log's end, so each such append repeats the fence record.

A failed command does not lift its fence, because another replica may be relying on it. Lifting is safe for returned commits at any
time: a promoted server returns none before a receiver accepts it, and the receiver refuses a server that lacks a record of the log.
That is why the command first checks the replica's `synchronous_standby_names`.

"Has replayed everything" cannot be a comparison of LSNs, since the log may end inside a record. It reuses the receiver's test for a
whole record after an LSN. That test had a fault, found by reading: after a crash inside a large record, PostgreSQL writes new records
within the length that the aborted one declared, and they counted as its rest. It now checks each page's continuation flag.

A test of two failovers in a row failed with `there is a gap`. The fence had approved a standby that was copied after the log's end,
so no receiver could continue the log from it, and its commits would have waited forever. The command now streams the first
missing byte from a replica that is ahead, before it fences.

A receiver learned of a fence only when an append conflicted, so an old primary without any writes kept it from the promoted server.
An idle receiver now asks for the log's end every second. That also reconnects it after a failover of the log, where the guard of the
start-over looks for it.

## Patroni

Read in Patroni's settings and replication-mode docs and in the source of 3.0.2. `pre_promote` runs after the leader lock is
taken, and a non-zero status releases it. Patroni cancels the script if it loses the lock, which leaves the fence for the next
candidate. With `synchronous_mode`, it empties `synchronous_standby_names`, or sets it to `*`, just before `pre_promote`, and later lists
only its own members. It drops unknown slots unless `ignore_slots` names them.

One run by hand, with Patroni 3.0.2, PostgreSQL 15, the documented settings and one client: a switchover, and then a kill of the
leader's Patroni alone, which left its PostgreSQL committing as a second primary. The other node fenced it and was promoted, and the receiver
streamed the new timeline 0.85 s after the fence. All 1,487 commits that had returned were on the final primary.
