# Removed witnesses with old disks

## Problem

In seed 225982 at `a49b2ae`, two removed witnesses each had a flipped bit. Damage reads as an older disk, so both restarted in an epoch in which
they were the whole group. Each had the report of "every other voter", they elected a leader, and gave epoch 6 a second configuration, which data nodes adopted.
`a7186b7` excluded this from the fault model. The kind is wider: any earlier group whose members are all removed, or are now a minority. A witness that
once was the only voter was excluded for the same reason, and a bundle of `init` that is deployed again is such a disk.

## Options

| Option | Why not |
|---|---|
| Treat a damaged file as empty | It fixes the seed, and no restored image. Damage in the last block also looks like a torn write. |
| A removed witness stores a tombstone, or erases its key | An image from before has neither, and a witness that was cut off never learns of its removal. |
| Revoke its certificate | The old group's disks predate the revocation. |
| Refuse a disk older than some time | It trusts clocks, and stops a cluster that was switched off for that long. |
| Ask **all** data nodes | A restart of the witnesses would then wait for a dead primary, and so prevent its failover. |
| Ask **one** data node | The node that misses the most epochs is the one most likely to be on the old group's side. |
| **Ask a quorum of the data nodes** | Chosen. |

Nothing on the old group's own disks can tell its restart from a power cut, so the answer has to come from other machines.

A read quorum is half of the members, or the whole commit set. The second form keeps a first start with only the main site working. A write quorum is any set
whose complement is no read quorum. After the quorum, a witness waits 250 ms for the other nodes, since one informed node is enough to stop it.

Asking is useless if the nodes never heard of the change: the witnesses can replace themselves while they are cut off from every node. So the voters change only once a
write quorum has *stored* the previous promotion. The nodes' configuration then lacks at most one current voter, and the restart rule already copes with one step. A guard on
the addition of a learner was the first plan. It fails for an image taken while two learners wait, because the restart rule does not wait for learners.

What remains cannot be decided by any protocol: old images of all witnesses and a read quorum of nodes, cut off from everything newer, are a complete earlier cluster.

## Costs

- Witnesses that restart without a leader wait for the nodes. With more than half of them and one of the commit set down, that takes `failover --trust-disks`.
  With any node down it takes 250 ms longer.
- A witness that is admitted by a leader asks for nothing new.

## What went wrong

- A witness learned a node's higher epoch in its restart, joined, and then depended on that node's next poll to halt. It now keeps the epoch, and checks it before its first change.
- The new messages shifted the simulator's random numbers, and two tests of relays then failed under seed 1, as they did under seed 16 on `9caaa5da337e`. A relay is replaced after 300 ms,
  but was recognized as held back by the scheduler only at the end of a 500 ms interval.

## Evidence

On `9caaa5da337e`, `TestRemovedWitnessesCommitNothingWhateverTheirDisksHold` fails for an old image, a bundle of `init` and a flipped bit, with and without reachable nodes.
`TestWitnessFromWhenItWasTheOnlyVoterAsksTheLaterOnes` and `TestVotersChangeOnlyOnceTheNodesHaveStoredThem` fail there too.
