# The host's state machine

## Problem

Each replica polled the witnesses by itself, got every control message, and had its own copy of what concerns the process: contacts, isolation and revocations.
With 3,000 logs that is 3,000 polls a second, and a probe visits every replica. The set of replicas was fixed at the start, a halt of any log ended the process,
and a log that failed to open stopped the store. The simulator had a host of its own, so none of the new decisions would have run under its faults.

`hostcore.Core` now makes them, without I/O, in the node and in the simulator. Its package comment has the rules.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Do appends and links pass through the core? | No. The caller gives them to the `Node`, and shows the core each `Ready`, which costs five comparisons. | One entry point for all events: a lookup and a copy on the path of each commit. |
| When may a new replica serve? | After a linearizable read that began after it opened. 128 logs share a poll, and at most 512 wait for an answer. | Trusting the host's confirmation: an earlier incarnation may have learned a later epoch on a link than the host has from the witnesses. |
| Which witnesses get a read? | All for up to 16 logs, and otherwise one at a time. | Always all: each answers with a whole record for each log, when every node has just started. |
| Is a pushed tombstone enough? | Only for a confirmed replica, or a deleted log. Any other first asks. | Comparing epochs alone: a delayed tombstone would delete a member that was added again, if its identity was lost or refused by a full disk. |
| A log returns during its deletion | If no file is gone yet, it keeps them, as after `standby resync`. Otherwise the deletion finishes first. | Always deleting: on an old disk, that turns old log into none under the same disk ID. |
| Who may create, delete and acknowledge? | Only a host whose replica of `default` is a confirmed member. | Any process with the name: a removed node's files may be the last copy, and its acknowledgement would be for its successor. |
| What follows a halt? | The replica closes, and opens again after 0.25 s to a minute. That is what a supervisor did for the process. | Staying closed: several halts are cured by a restart alone, and would have needed one of all logs. |
| And a halt of `default`? | The process ends, as released. Its directory has the journal and the owner, and its replica the cluster's record. A failed write of the journal ends it too. | |
| The journal's pages of a failed log | They are copied to a file beside the ring, from the cache or from the start's image. | Keeping them in the ring: every other log would flush to its segments for as long as the fault lasts. Dropping them: they are saved records. |
| One log's directory is deleted | Its identity gets a disk ID of its own, before any new file. | The host's disk ID: the witnesses would take the empty log for the disk that the commit set names. |
| When are files closed? | Once the `Node` has no disk request left, and the caller's transfers and scrub have returned. | At once: a late request stores the identity of the deleted log again. |
| Links that arrive before the replica | They are closed, and the primary dials again within 320 ms. | Holding them in the hub, which would have to bound and expire their frames. |
| Sharing syncs among new logs | 32 are created at once, and the file system joins their commits. | `syncfs`: it also waits for every other file of the volume. |
| Replays and spares | 4 replays for primaries and 4 for successors, so that a failover waits for no preparation. 16 logs have spares. | |
| Probes on the mesh | A queue of their own, served first. | A longer queue: a reply would still wait behind every record. |

## Numbers

Four nodes and three witnesses on four shared cores, with the link emulator. Each node has a replica of all 200 logs. One run each.

| | Result |
|---|---|
| `log create` of 200 logs, until all take writes | 2.5 s. Seven primaries swapped in the remote standby and back, because a local one opened 170 ms later. |
| Every log has saved twice, with 200 ms between appends: after SIGKILL of one node, and of every process | 1.1 s, and 2.9 s from the restart |
| An idle replica: goroutines, timers and open files | None |
| Disk | 28 KiB |
| Resident memory | 180 KiB. 41 KiB of that is the archiver's queue of suspects, which every replica allocates. |
| Processor | 1.5 ms a second: 0.37 cores for a node of the commit sets, against 0.05 to 0.15 with `default` alone |

Of that processor time, 7% is the replicas' ticks. The rest is heartbeats, each with a system call of its own, and the busy-polling that they keep going. Quiescence has to remove both.

The store alone, on ext4, in batches of 125 empty logs:

| Logs | Create | Open at a start | Delete | One step of maintenance |
|---|---|---|---|---|
| 1,000 | 0.55 s | 0.24 s | 0.42 s | 1.8 ms |
| 3,000 | 1.8 s | 0.93 s | 2.3 s | 5.3 ms |

With `default` alone under load, the core and the sending of its messages take 0.9% of the primary's profile. Three alternating runs, on a disk that other clusters
shared, gave a median latency of 0.44, 0.46 and 0.61 ms before and 0.47, 0.49 and 0.45 ms after for one writer. 32 writers saved 25,500, 22,700 and 16,400 records a second before,
and 22,600, 10,000 and 21,200 after. That is too noisy to show a difference of a few percent.

Sixteen mutations of the rules were tried. The tests missed three at first: an acknowledgement and a deletion by an unconfirmed host, and a ring that did not keep
the pages of a log that failed to open. Each has a test now.

**What failed.** A failed opening first used up no incarnation. The simulator found a new log whose first primary was reported as stopped, opened on the second attempt,
and led the term for which the witnesses had already found it gone. They deposed it for no fault.

## What remains

- The ticker, the scrub and the store's maintenance scan all replicas.
- A log keeps the tombstones of 16 former nodes, and the witnesses those of 10,001 deleted logs. A node that is added again after more than that keeps its old files.
- An old image from before a log's creation looks like a crash before that creation. Both give an empty replica with the host's disk ID, as any old image has.
