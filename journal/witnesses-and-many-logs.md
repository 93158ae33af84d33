# Witnesses and many logs

## Problem

The detector, the rounds, the requests and the announcements knew one log. Running them for each of 10,000 logs would mean 200,000 probes a second from every witness,
a Raft entry and a flush for each change, and a snapshot that fits in no frame. Promise 3 had to stay as it was: no term ends unless a majority has found its primary unreachable.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How does a host find the records that it lacks? | It polls with 64 digests of its logs and epochs, and lists the buckets that differ. Records are whole, so no message depends on another. | A base revision and a restore ID. They find a gap, but not a rollback that nobody announced: the Raft index is reused under the same ID. A digest finds both, on either side, and needs no state across restarts. |
| What does a witness watch? | Processes. A monitor covers the terms that began before its first probe, and is merged into the previous one at the first reply. | One monitor for each boot ID. A host that a witness had not heard for 2 s would lose a new term at once, and refusals from before its start would count against it. |
| How is an unfit replica found? | The reply lists log IDs, and the witness asks for those reports. On overflow it pages through all primaries of that host. | Verdicts in the list: the overflow needs the second path anyway. |
| What does a vote name? | The epochs of the log and of the cluster. Rounds that begin together share a nonce, and so their messages. | One vote for a boot ID. Each appointment needs the successor's report anyway, so it would save only a constant factor, and `Apply` could no longer recount the votes of its own epoch. |
| When are changes decided? | They queue while batches are in flight, and are then decided together. A change of the cluster goes alone. | Deciding at once and proposing later: a halt could overtake a decided batch. |
| What keeps a refused creation from taking effect later? | A forwarded change carries the sender's applied index, and a creation is dropped if any deletion has followed that. | Only checking the name: a delayed copy would take it once the other log was deleted. |
| When may a host delete a replica? | On a tombstone, the log's deletion, or the tombstone in the log's record, from the committing leader or after a linearizable read. | Absence from the members: a lost epoch may have added the node. |
| How many rounds run? | 1,024, half of them reserved for logs that have had no turn. A minority's suspicion gets one turn in each epoch. | No bound: a cold start would ask for 40,000 reports in each tick. |
| What does the history evict? | Operators' changes, automatic ones and trims have separate bounds. Once all logs together exceed theirs, the largest are cut to one size. | An equal share for each log. It was built first, and left 880 bytes to each of 10,000 logs while most of the budget was unused. |
| Where is a snapshot encoded? | On another goroutine, from a shallow copy, and compressed. | A cache of each log's JSON: it doubles the memory, and leaves the compression on the detector's thread. |

`--if-epoch` still fails after a trim, because it is documented to mean exactly that epoch. The commands' own plans already pass trims.

## Numbers

A snapshot of 10,000 logs with three failovers each, on 4 shared cores: 31 MB of JSON and 0.9 MB compressed. The records are copies of one, so real ones compress less.

| Step | Time | Blocks the detector |
|---|---|---|
| Copy | 2.5 ms | yes |
| Encode and compress | 290 ms | no |
| Decode | 730 ms | only at a start, or on a follower that lags by a whole snapshot |

With 3,000 logs on four nodes and three witnesses, all on 4 cores that the nodes saturated, each witness used 2% of a core and 100 MB, and no log failed over by mistake.
After a kill, the first appointments took 0.2 s and the last of about 750 took 2.1 s.

## Left open

- Raft's flushes still run on the detector's thread.
- Leadership follows the primary of `default`, not the site with the most primaries.
- The request IDs of a deleted log's other changes go with its history. So HTTP requires the ID with a request ID ([the bug](bugs/bug-retry-reaches-next-log.md)).
