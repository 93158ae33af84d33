# A release waits for the log that justifies it

## Problem

A trim is an epoch, and a consumer's hold is in each `Ship`. Both reach a standby at once. What justifies them, the application's snapshot or the
consumer's commit, travels with the log. A remote site that lagged deleted the old state before it had the new one, and an override then kept the trim.
The archive recorded a trim within seconds, and the snapshot only with its segment.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The configuration lists each trim with the saved offset at its commit | Each trim needs a round to the primary. A site that is cut off for an hour needs thousands of entries, and merging two moves the fallback of a member that is between them. It does nothing for consumers. |
| A trim is an entry of the log, like a commit | A full disk can save no entry, and a trim is its remedy. Standbys do not replay entries. |
| The primary keeps the holds by position, and sends each standby its own | A new primary has no such history. |
| **The standby delays the limits** | Chosen. Each `Ship` already has the saved position beside the limits, so it needs no message, and covers every reason for a release. |

## How it works

- `Keeper.delayRelease` keeps one pending release with the saved position that came with it. It applies that once the log is flushed up to there, bounded by the present limits.
  A newer one does not replace it, or a standby that always lags would never release. A process of the commit set has every saved record, and does not wait.
- The node stores the trim and the consumers' floor of that release before it deletes, and reports them. An override takes those of its appointee.
  A member may skip trims, so that can be an earlier one than necessary; it is always a trim that the application made.
- A trim still hides records at once on every node. That destroys nothing, and keeps `trim` linearizable.
- The uploader keeps one pending trim in the same way, by offset, since a last checkpoint may never be archived.
- With a window `until_trim`, the archive expires nothing beyond its recorded trim, unless the store is full.
- A standby reports the consumers' hold and the absent log of its last justified release, so the plan of an override names what its appointee would need.

## What still releases early

- A standby with under two segments of free space, plus its backlog or 4 s of writes, whichever is less. Without that it could never take the snapshot (`TestFullStandbyAppliesATrimThatItHasNotReached`).
  The plan of an override names that gap, and the baseline survives it, so the gap is recorded as a loss.
- `trim --allow-history-loss` is not reverted: it is for records that must become unreadable.
- A new or emptied member takes the trims before its first configuration for applied, since it never copies that log.

## Cost

- A lagging standby keeps trimmed or committed log for as long as it lags. A current asynchronous one releases up to about a second later.
- One more write of the metadata for each trim, on each standby outside the commit set.
- An override may undo a trim that lost nothing, if that was committed in the last second or after the primary had died. The plan says so.
- The delay works at cluster version 1, but the override reverts a trim only from version 2 on, since it needs the report. Before that, its plan names the records that the trim takes.

## What a model tester found in the first version

| Find | Cause | Test |
|---|---|---|
| With `archive_age`, the archive expired the old state before it had the snapshot. | Only the record of the trim was delayed. | `provision.TestArchiveExpiresByATrimOnlyOnceItHasThePrecedingLog` |
| A standby with room for four backlogs released early after a reconnection. | The jump of the saved position looked like a write rate. | `history.TestLaggingStandbyReleasesEarlyOnlyIfItsBacklogDoesNotFit` |
| The plan of an override named no missing history for an incomplete appointee. | It used the newest trim and hold, which the override reverts. | `history.TestLaggingStandbyReportsTheHoldOfItsOwnLog`, `admin.TestRecoveryPlanNamesTheHistoryThatNoSurvivorHas` |

## Checks

`TestRandomFaultsWithLaggingSites` has the check "justification". Without the delay, at least 10 of its 30 seeds fail; without the override's fallback, 2.
The first scenarios passed without the fix: with the default credit, the simulator queues the whole backlog in the socket, so the limits arrived after the log.

A sweep of 1,500 such seeds, 1,000 with consumers and 500 with writer fences found:

| Seeds | Cause |
|---|---|
| WithConsumers 8100118, LaggingSites 8100888 | An error of this design. A release was pending under a short window; the window grew, and a trim that the standby lacked then allowed the same release. A longer window now drops the pending one. |
| LaggingSites 8101054 | [The appointee measured its windows from the lost end](bugs/bug-windows-are-measured-from-a-lost-end.md). |
| LaggingSites 8100445, 8100782, 8101128 | The check. A consumer was reset in the new log and then at the deposed primary, of which the new one can know nothing. The check forgets such a consumer. |
