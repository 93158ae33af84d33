# Storage that is gone, foreign or partly unreadable

## Problem

Each case was tried on real processes, on `c337096ee795` and afterwards. The volumes were loop devices.

| Case | `c337096ee795` | Now |
|---|---|---|
| A synchronous standby's directory is deleted | It keeps acknowledging, and `check` does not mention it. | It stops. |
| `log/` comes from another cluster | It starts, and `verify` blames the three good replicas. | It refuses to start. Without `owner.json` it starts, serves nothing and quarantines that log. |
| Full btrfs | It does not start. | It starts, and catches up once there is space. |
| ext4 on 16 KiB sectors | The first flush fails with `EINVAL`. | It works. |

A lazy unmount now stops the node too. An unreadable sector was tried only in the simulated file system, at every block of every file,
because this kernel has no device mapper.

## Decisions

**Compare the path with the open file after every sync.** The link count shows a deletion, but not a rename or an unmount. A timer would let
acknowledgements through. One `statx` covers all three, and asks for no timestamp, because since Linux 6.13 that makes the next write update the inode.
On a standby at a load of 60, with cold caches, it took 7 µs, and formatting the segment's name took another 6. The name is now kept.

**The cluster's ID is stored inside `log/`**, so that it moves with the segments. A log of version 1 has none, and is claimed at its first start.
So the primary also compares the checksum at the end of each standby's log with its own, before it counts the standby or sends it a saved offset.
Relying on shipped log to chain was not enough: a foreign log that is longer than the primary's is shipped nothing, and its acknowledgements cover every write.
The standby quarantines its log only once the primary has saved its term's start, because a recovery appoints the longest log, which may be the foreign one.
Segment names would have needed no read, but the first segment has the same name in every cluster.

**An unreadable block reads as zeros.** After `EIO`, the range is read again one block at a time, without the page cache. The checksums then
find the damage, and no caller needs a case of its own. Repair and the manifest write whole blocks directly, since the kernel must read a block to change a part of it.

**Start-up writes only what differs**, and leaves what does not fit to the first flush. It still needs space to create a log, to complete an interrupted
truncation, and to move to a volume with another block size. `chattr +C` would make btrfs overwrite in place, but turns off its checksums and its repair from a mirror.

**`verify` votes on boundaries.** It cuts the log at every replica's segment starts and end, and a foreign replica's are inside everyone else's batches.
Each node now says whether a range starts inside an intact batch. The minority is reported, and the others are read again.
