# Disk IDs

## Problem

After a restart of the whole commit set, the witnesses need one disk that has held every saved record. Each node used to judge that itself: it set `has_lost_log` when it
started empty, and three rules cleared the flag. The clearing was a write of `node.json` that nothing waited for, so an intact node could keep the flag, and `status` then advised `--allow-data-loss`.

Nine of 15,000 seeds of 14876c23 made no progress for that reason. In each, a member that the commit set had named, with the disk that it had then, reported the flag.

| Seeds | State of that member |
|---|---|
| 91001402, 91002893, 91002978, 1799561821, 1799562296, 1799564008, 1799564997 | It had the log, and a write of `node.json` had failed. |
| 1799556369 | It had the log, and lost power 0.3 ms after its swap was committed. |
| 1799557280 | It was the first primary, and had stored no log. |

## Options

| Option | Result |
|---|---|
| Acknowledge nothing until the flag is cleared on disk | A disk that refuses `node.json` would stop commits. A first primary that stored nothing still looks emptied. |
| The commit set records a random ID that the node stored before its first report | Chosen. The fact is committed with the swap or the appointment that makes it true, so no later write can be missed. |
| The same, and nothing else | Narrows the fault model: an emptied member that has caught up counts as intact even if its swap cannot commit. |

## Design

- The ID belongs to the host's store, and all logs share it. It is in `log/owner.json`, so it moves and vanishes with the segments. `metadata` has a copy, which
  is used if that file is damaged or deleted while the log remains. A node that cannot store a new ID does not start.
- It is part of `topology.Process`, so swaps and failovers carry it without code of their own. An entry that loses its boot ID keeps it. The first appointment records every reporting member's.
  A member that misses it, under `--trust-disks`, gets the ID `any`: nothing is saved while its entry remains. The first version left that entry empty, and 1 of 4,600 seeds then waited for an override (the stored plan of seed 500373).
- One fact remains on the node. If the commit set names another disk for it, it stores `disk_replacement` once it is durable through a saved position of the primary.
  It serves no read until that write or its swap is complete, so "caught up" now implies "recorded". The fact names both disks, and so cannot outlive that entry.
- An old image has the same ID, and is handled as before: by the known saved offset, and by the wait beside a longer damaged log.

Deleted: the rules that set and cleared the flag, and the guess whether a cluster "may have saved records". That guess let a lone primary that was emptied in its first second start the log again
(`sim.TestEmptiedOnlyMemberDoesNotStartTheLogAgain`). The cost: if all disks of a commit set are emptied after the first appointment, an override is needed even if nothing was saved.

## Upgrade

A stored commit set has no IDs, and the upgrade may find a full volume. So an entry without an ID names the fixed ID `upgraded`, which a directory gets if it has a stored configuration, a log directory
and no `has_lost_log`. That needs no write. Any other directory gets a random ID, and counts as emptied, as it did. A fixed ID is enough, because it only has to differ from the member's later disks.

## Check by an independent model tester

On real processes, the witnesses were paused, 100 records were saved, and the whole commit set restarted with the change below. So no saved offset was known.

| Change on every member | 14876c23 | Disk IDs |
|---|---|---|
| `log/` deleted | starts the log again | waits |
| Segments deleted | waits | waits |
| All of `log/` but `owner.json` deleted | starts the log again | waits, after [a fix](bugs/bug-owner-file-outlives-its-log.md) |
| Every file but `owner.json` deleted | waits | waits, after that fix |
| `owner.json` deleted, or the node's state | keeps all records | keeps all records |
| Both deleted | keeps all records | waits, since nothing tells that log from a partial copy |
| Two emptied; the third has an empty image from after its swap | starts the log again | starts the log again |
| The same, with an image from before its first catch-up | waits | starts the log again |

The last row is a cost of the design. It destroys every disk of the commit set, which the fault model excludes, and any known saved offset beyond the image refuses it.
The image has what an intact member has whose state was never written, and that member must count.

Upgrades with no, one and two emptied members kept every record; one with three, and an old-format image after the upgrade, waited. Two adoptions in a row, the second of a lost epoch with the
number of the first, kept every record. After the loss of a site or of most witnesses' disks, the refused changes committed once an override had appointed a primary.
Six faults planted in the disk IDs and in [the rules for lost epochs](bugs/bug-change-reuses-a-lost-epoch.md) each failed a test.
