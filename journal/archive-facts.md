# Facts about the archive are in the configuration

## The problem

Five open bugs had one cause. What the cluster knew about its archive was in the store, which may refuse writes, or in the ledger, which is stored about 1 s late and is dropped by an override.

| Bug | The fact | Where it was |
|---|---|---|
| [The hold of a bad object was dropped](bugs/bug-restart-ends-hold-of-bad-object.md) | Which objects are suspected | The ledger |
| The hold of a stalled read was prolonged | How far their check had come | The uploader's memory |
| [A release gave up later losses, and a gap counted as missing](bugs/bug-unrecorded-gap.md) | Which log was given up | An offset, which the uploader turned into ranges when it could first write |
| [A second identity](bugs/bug-overridden-primary-replaces-archive-identity.md) | Which ID is the archive's | Whoever wrote the store first |

## Released log

`archive release`, `archive_on_full = gap` and the start of an archive now commit ranges in `Archive.Released`: the known losses, the log that the nodes hold because its object is unreadable, and the log after the archive's end.
The primary computes them, since after a restart in an outage only its ledger knows that end. A hole outside them is a loss, whenever it appears.

| Option | Why not |
|---|---|
| Commit only the archive's end beside the offset | It does not say which older objects were already lost. |
| The operator commits the offset, and the primary the ranges later | An object that is lost in between is given up too, and the operator confirms nothing definite. |
| Keep every gap in the configuration for ever | It has no bound, and a restore without a cluster needs the records in the store anyway. |
| **Keep a range until the store has that log or a record of its gap** | Chosen. The uploader reports that part as settled, and the primary removes it. The field is normally empty. |

A report settles only the release whose epoch it names. Otherwise an old report could remove a range that was just released again.

A change is limited to 8 KiB, so one release has 32 ranges, and 64 can be pending. Held log comes first, and 8 ranges are reserved for it: losses that no node holds must not keep a release from freeing a disk.
No ranges are merged. If the held ones do not fit, the release ends with the last that does. Further losses stay held or reported, and the plan says to run the command again.

If no extent and no ledger survive, as after an override in an outage, nobody knows where the archive ends. The release then [names no log](bugs/bug-release-names-other-log.md), and only ends the hold.

## Suspected log

`Archive.Suspected` is the log that a member has and whose object may be unreadable. The primary derives it at each tick, and commits a failure at once. The read that failed waits up to 1 s for that commit, and `verify` 5 s.
A new primary holds that log, and has its uploader read one of those objects in each pass. The primary subtracts each result, and commits the rest every 5 s, so neither a new uploader nor a new primary starts again.

- Only log of a member is listed, since nothing else can be held. That also bounds what is read again when more than 32 ranges are merged.
- A stalled read is no evidence yet, and a slow store stalls every read. Committing each would cost an epoch a second, so stalls share the interval of 5 s.
- A node's report has 128 failures. Further ones used to depend on a marker; they are now merged into one range that is read again.
- Without a witness majority the primary still holds the log, [the ledger has it](bugs/bug-uncommitted-hold-is-dropped.md), and `verify` warns.

This replaced the orphans and stalls in the orders, the split of merged suspects in the uploader, and the released offset in `starts/`.

**The markers in `suspects/` stay.** The plan was to delete them. But they are the only record of a damaged object that no member has, whose number has no bound, and `archive show` needs them without a cluster.
They are also the only route for a node that is cut off from the primary. No hold of a connected node's report depends on them any more.

## The identity

| Option | Why not |
|---|---|
| Derive the ID from the cluster and the epoch, or commit a random one before any node reaches the store | Each machine's own directory at that path would then get the same ID, and pass for the archive. |
| More checks before a node creates an identity | Two were there already. An emptied store looks new to any check. |
| **Store a proposal, commit its ID, and write the identity only from the configuration** | Chosen. A stale node can write only a proposal, which binds nobody. Both checks are deleted. |

A node that still knows an earlier archive at the same URL has an agreed ID too. So an identity has the epoch of its writer, and a node replaces an older one in the store that it has used before.

## What was wrong on the way

- The primary first called a report held before it had added that report to the set that it compared with the configuration. The simulator's scenarios passed, because the commit followed within a tick; a unit test that withholds the commit failed.
- A recorded restoration still took its log out of `Archive.Released`, as before. But a member can have that log again while the archive does not, and it then counted as missing. One of 2,500 seeds showed it; only a settlement removes a range now.
- The first bound for a release was 256 ranges, which no change can carry.

## Checks

The simulator now also releases the archive's hold in outages of the store. It fails if the store records a gap with a record that no configuration has released, or if either field is not empty in the end.
2,000 new seeds passed on the final code.


## An independent check

An independent model tester, which had not written the code, attacked it on real processes and in the simulator. It found [a regression](bugs/bug-uncommitted-hold-is-dropped.md) and [five ways for a release to give up other log than it should](bugs/bug-release-names-other-log.md).
These held: a hold and an unrecorded release across an upgrade from 14876c23, and a release after a restart of every node on disks without a free byte.

It also checked the README's limit on an object that nobody has read. The first part holds: two runs that differ only in damage after the last read look the same to every node until the next read, and keeping a copy until then means never releasing one.
So does the part on a node that crashes before it answers, since that run equals one without the read.
The former wording, "a failed read of which no record survives", also covered a read that had answered without a primary. That was preventable, so [the node now stores it](bugs/bug-uncommitted-hold-is-dropped.md).
What remains is a node that can reach neither another node nor the store, and to the others that is again a run without the read.

## A second reading of the changed checks

| Check | Result |
|---|---|
| `TestNewArchiveMakesNoNodeCopyALongerWindow` takes the lowest first offset of five nodes | Justified. The archive starts at the oldest log that a node without a longer window has, so n4's start was no valid bound. The bound still lies after the old log, so a start within n1's longer window fails. |
| `checkRecordedLoss` applies a range's first offset | Justified. It omits only records before the offset that the loss itself states. The check that no holder has the log is unchanged. |
| `TestArchiveReleaseEndsOnlyAnEarlierHold` names the range | Stricter. It keeps its assertions, and adds that a release without that range ends no hold. |
| The simulator permits the loss of unarchived log after a release with no known end | The permission is justified, since the plan states that risk, and it covers no archived log. Its condition is wider than its reason: any release whose ranges end before its offset gets it, even if the end was known. So the random seeds would not report such a release as an unexplained loss. `TestReleaseNamesWhatTheArchiveLacks` and `TestReleaseInAnOutageStartsAtTheArchivesEnd` assert that range directly. |

The README's limit holds for an unread object, and for a node that crashes before it answers or stays out of reach while the store refuses writes: the other nodes see a run without that read.
From reading, one case lies outside its wording. The answer waits at most 1 s, and not for the node's own flush, so a node without a primary whose disk is slower can answer, crash, and forget the read. That also needs a store that refuses the marker.
