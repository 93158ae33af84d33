# What 100,000 seeds found in the account of history

## The problem

At 8a6dd8d, 55 of 100,100 seeds failed, and 14 of 6,500 with an archive. Sweeps of 3,000 had shown one. Three limits were also known: 48 detached ranges,
the segment before a lost one, and the last of two witnesses.

Each seed was replayed with the primary's plan and every disk's ranges in the trace. A fix that changes a message changes the schedule, so a seed that passes
afterwards proves little. The diagnosis is from the trace, and the confirmation from new seeds.

## Faults of the product

| Fault | Fix |
|---|---|
| A candidate entered the commit set before it had stored the ledger. After a restart and the loss of the primary's disk, no loss was recorded. | It stores the ledger on request, and is proposed after that. The write runs beside its catch-up. |
| A stored ledger is up to a minute old, and the log after it was owed to no window. | A new primary adds that log. |
| An override erased the ledger, with any loss that was yet to be recorded. | The appointee keeps what was owed of its own log. |
| A silent member of the commit set got its end raised by the invariant, but not its ranges. The log between them was called absent, and so `released`. | Both are raised. |
| A silent member that needs a resync may have more than its last account. That log was called released. | It is unavailable, and no loss is recorded, until the member reports or is removed. |
| Log that a member was copying, or had yet to read again after a restart, was called lost. | `Holding.Pending`: no copy, but not lost, as with a cold object. |
| A replacement with an empty log had offset 0 at its start, so the log that it lacked seemed to hold no record. A retiring member left two copies. | The offset is unbounded. |
| An uploader that lacked older log moved the archive's end past it, and the hold with it. | The archive's holes are held until they expire. |
| A damaged checkpoint blocked the segment before it until the next audit, and later ones overtook that. | It waits only until the log after it is local. |
| The store lost its identity object, and a node with an old configuration created another. No node accepted the store again. | Where the cluster has objects, only the primary creates one. |
| A deposed primary did the same. | It must have been confirmed within 500 ms. |
| The ledger has no holes, and a partial listing reports none. After a restart during an outage of the store, the nodes released them. | Until a whole listing, all that the archive lacks and has not expired is held. |
| A node released a damaged segment that a hole needed, instead of repairing it. | `Holder.Damaged` counts for its limit, while another holder has that log. |
| The fix for the silent member gave an empty log's range offset 0. Every `until_trim` window then started at that position, and older log was released. | The offset is that of the primary's checkpoint there. |
| A primary that halted while it ended an idle segment panicked in the same tick. | The tick ends. |
| A new primary took the ledger's account of the archive for complete, so log that was archived later was absent. | A silent archive may have more than its account, like a silent member. |

## Faults of the checks

- `Detach` flushes within one step, which the ledger missed. It then took the last records of a detached range for no copy. This was the largest group of "last copy" failures.
- A release is not durable at once, and an old image brings log back. Nobody can know of such log before its node reports. The exemption for a node that
  is added again was unbounded; both now end after 2 s of contact.
- A removed member's window was taken to cover what it copied between the guard's survey and the commit.
- A transfer that was canceled before the host started it counted as a fetch from a non-member.
- The only copy of a segment was damaged, and its release counted as that of unarchived log. And `archive release` may give up the last records.

## Any number of detached ranges

| Option | Why not |
|---|---|
| Derive the ranges from file names | A missing file would look like a gap, and a released one like a range. |
| A second file | Two writes for one `Detach`. |
| Extend the manifest in place | A crash leaves a sparse second copy, which a full volume cannot fill, and a release needs it. |
| **Replace the file with a larger one** | Chosen. It happens before the range is added, so a full volume changes nothing, and the file never shrinks. |

## The log before a loss

An object's name has the checksum and time of the next checkpoint. Without it, a detached range may also end inside a segment, whose rest may return.

| Option | Why not |
|---|---|
| Stop holding that log | It gives up the last copy of records that the archive's window covers. |
| Upload the rest as an object of its own | It starts without a checkpoint, so no backfill or restore can use it. |
| **An open object, which a longer one supersedes** | Chosen. Only an open object makes a listing look ahead. It is written once the primary calls the next log absent. |

The uploader therefore stores whole segments only. That broke 2 of the next 1,200 seeds: an override had forked exactly at an object's end, and the new branch extended
that segment. The earlier uploader had stored the rest alone, without a checkpoint. Such an object is now superseded too.

## The last of two witnesses

With two voters, every commit needs both. So if a node knows a later epoch, the entry for it in the remaining witness's log is the committed one, and it applies that.
With three or more that is unsafe, since its entry may be of an earlier Raft term, and [a later fix](bugs/bug-unapplied-voters-block-election.md) replaced it.

[history-baseline](history-baseline.md) has the next sweeps, and what became of the faults that this one left open.
