# One setting of retention for a database

## The problem

An operator had to trim, delete backups and set `archive_age` with a margin. A margin that was too small, or a timer that failed for some weeks, made a backup unrestorable, and only `check` could notice.
`check` reads the store itself, and its 5 s covered about 200 databases.

## Who expires

| Option | Why not |
|---|---|
| `backup create`, as in pgBackRest | It knows no node's claims, and a second process would delete segments. The alerts would still need a node that knows the backups. |
| The primary | It may have no access to the store, and reading a whole backup would compete with commits. |
| **The uploader** | Chosen. It already expires segments, and is an asynchronous standby if there is one. |

Packages below `node` know nothing of PostgreSQL, so the host gets a function, `archive.BackupReviewer`. It runs beside the uploads, and its result is one offset and a summary.
It sees only archived WAL, since the window must outlast the cluster. A host runs two reviews at once, and reads one whole backup at a time, with one goroutine.

The first design made the archive's window in `retention` unbounded. Every expired segment would then have been a recorded loss. Instead that window is `recovery_window` as an age, and the backups' offset only keeps more.
So `retention` has no new case, and the age that the primary measures is one more bound.

## What stays

For each timeline of the window, the *anchor* is the newest backup before the window from which that timeline descends. Everything from the oldest anchor on stays.
The log has timelines in ascending order, so those before the timeline of any backup that precedes the window had ended by then. All later ones count as in the window, which may keep a backup too long.
If one timeline has no anchor, or a gap follows an anchor, nothing expires. Deleting older backups would be safe then, but the fault may be repaired, and the state ends with the next backup that leaves the window.

| Hazard | Defense |
|---|---|
| One clock is wrong | A backup precedes the window only by the uploader's clock and the store's, and by both its `FinishedAt` and the time of its object. If all are wrong together, the newest good backup still stays. |
| The anchor has hidden damage | It is read in full first. The object `verified` spares that after a change of uploader, which would otherwise reread an estate after each restart. |
| `backup delete` removes the anchor meanwhile | Both mark what they delete and then list, and a marked backup is no anchor. |
| A crash | Marks go first and are deleted last, and the next review finishes a marked backup without a descriptor. WAL expires only after a review that found nothing left to delete. |
| A node that is cut off keeps an old, shorter window | It reads the configuration from the witnesses, linearizably, before it marks and before it deletes. |
| The store still has the branch before an override | Nothing expires until it has the new one. |
| A backup outlasts a short window | Its first object pins the log's last section. |

## The nodes' window

With `history_age`, the nodes of an idle database would release every record. The log then looks empty, so a receiver would accept any server and forget a fence. Reading that state from the archive would make commits depend on the store.
So any window of the policy covers at least the last 32 MiB of a log of WAL. A bound that follows `segment_bytes` was rejected: raising it would lengthen a window without the baseline knowing.

## When the uploader looks

Commands change the store without telling a node. A backup writes WAL, so a review follows the archive's growth, at most every 10 minutes. It lists the backups, and reads WAL only if that listing or the archive's gaps have changed,
a backup has left the window, or an hour has passed in a log that grows. After the last growth the intervals double, which finds a late `register` or `verify`. An idle log makes 11 listings in its first 5 days, and 1 in the next 4.

## Registered backups

`backup_label` has no end and no system ID. The log has both: the record `XLOG_BACKUP_END` names the backup's start, and the checkpoint record its redo position. So `register` needs no other input, and works for any tool.
Two new databases can have backups at the same LSNs, whose labels it cannot tell apart. `START TIME` would not help, as its zone is an ambiguous abbreviation. The finishing time is that of the log's record, so a late registration does not look recent.

Nobody can verify such a backup, and the archive alone does not restore it. So it expires only other registrations, and WAL that no stored backup needs.

## The very end of a backup

A recovery that replays no commit cannot prove its lineage, and the receiver's marker can follow the end of a small backup. So the earliest time of a window could be restored, but not attached.
`create` now commits a marker after the checkpoint, before it reads the first file. The server cannot end the backup until then, since even an empty database exceeds the sockets' buffers. Another tool's backup keeps that flaw.

The marker also fixed a refusal that one test run found. Once the WAL before a backup had expired, `restore` could not find the last commit before its checkpoint, and assumed the end of that second.
That refused the first fraction of a second of the listed range. For a stored backup it now searches from the backup's end.

## Tests

On two timelines, an expiry makes 306 requests. Failing each one, once and for good, left the window restorable and the next expiry complete; that took 54 s for each kind. By default the tests crash at each write, which gives the same states,
and fail every 13th request (`-request-stride`). A deletion runs at each of an expiry's requests for backups, and the reverse. The simulator has no backups.
