# Conditions are cursors

## Problem

A conditional append named only an offset. After `failover --allow-data-loss` had replaced offsets 10 to 19, a writer with state from the old
records passed its condition at 20, although a read after its cursor was refused. The Python example resumed at an offset too, and skipped the replaced records without an error.

## Design

A condition is the cursor of the record with which the log must end, and every result has the term from which a client builds the next cursor. The primary compares the offset
first (`conflict`) and then the term and cluster (`diverged`), so a retry loop on conflicts stays as it was. Both fields are at the end of the binary frames, where older peers skip them.
That costs 16 bytes for each request and 8 for each result. The cluster travels as a 64-bit hash, since those fields have a fixed width.

The hard part is the bare offset of existing programs. The configuration's `ReusedOffset` is the first offset that an override or a restore may have given up. Beyond it, a bare offset passes only if

- the same producer appended the last record, which is as good as that record's cursor. So pipelines and a long-lived single writer continue. The Go client also sends the term of its
  last acknowledged append, since the primary forgets an idle producer;
- the writer is PostgreSQL's receiver or fence, which read the end of the log before they append, and store no offset;
- or an operator has run `epochlog trust-offsets`.

## Options that were rejected

| Option | Why not |
|---|---|
| End the range at the highest saved offset that the witnesses know | It lags, and a primary that is cut off with its standbys goes on saving. No finite end is safe. |
| End it after some time | A writer that stores its offset can start at any time. |
| Let a certificate pass once it has read the new record | Replicas of an application share a certificate, and one of them can be stale. |
| Let the Go client attach the term of the last record that any of its readers returned | A reader for another purpose would vouch for a stale writer. |
| Mark no range for `--trust-disks` | It loses records if a disk was restored, which the cluster cannot tell. A refusal is the smaller harm. |
| Never reuse offsets | Offsets are dense, and readers depend on that. |
| Mark the range by the override's term | A second override can appoint the abandoned log, whose terms are lower. |

## Limits

- If a term starts directly after a checkpoint, the new primary does not know the last record's producer. A client of 14876c23 that continues there, in a reused range, is refused. A later one [sends the term](bugs/bug-pipeline-borrows-a-cursor.md).
- A term that the witnesses force by themselves marks a range [only if a member of the commit set is silent](bugs/bug-skipped-epochs-reuse-offsets.md). Otherwise it gives up only the records of a separate override, and its primary accepted that override's writers before the change too.
- The first append of a PostgreSQL writer [has the cursor of the record that it read](bugs/bug-first-postgres-append-has-no-term.md), unless all WAL was trimmed.
- The archive does not store the reused range. A bare offset at exactly its end passed after a restore, even if an override had replaced the last record. A restored range now starts at that record.
  No earlier one matters, since a condition is compared only with the end. Storing the range would spare other restores that refusal, but archives of 14876c23 lack it.

An independent model tester checked the README's limit. It holds for every override but one that appoints a running synchronous standby, which now marks no range. `--trust-disks` after a power cut
usually loses nothing, but a restored disk reports the same as an intact one. `check` used to say OK while released writers were refused, and now reports `offsets_untrusted`.

The simulator checks that each conditional call follows the very record that its writer saw (`checkLastSeen`), and that each acknowledgement has the right term.
