# The interfaces for many logs

## Problem

A cluster is to hold thousands of logs. Frames, journal pages and the store had log IDs already, but the control plane did not: one record, `Configuration`, held the witnesses and the commit set under one epoch.
A host ran any further log under that record, and dropped its proposals. Each change of any replica rewrote `node.json` whole.

Every later part depends on the same few types. So those came first, with `default` as the only log and no change of behavior. The contracts are in the package comments of `topology`, `witness` and `replication`,
at `wire.Control`, and in `wal/metadata.go` and `wal/lifecycle.go`.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How does code see both records? | `topology.View` embeds both by value. Its JSON is the released configuration, so the API and the migration share one form. | A pointer from each `Configuration` to the cluster: the types would not show who depends on it. Embedded pointers: `copy := *view; copy.Epoch++` would edit the original. |
| What numbers the cluster's records? | The epoch of `default` in the same entry, with a type of its own. | A counter: it would need its own skips, halts, adoptions and restores, and witnesses that migrate at different snapshots would disagree on it. |
| Who may change the cluster's record? | A change of `default`. Released clients need that epoch anyway, and the history, request IDs and `if_epoch` stay as they were. | A second history, which `history` would have had to merge. |
| Who accepts a cluster's record on a host? | The replica of `default`, together with its own record. The host passes it on. | Comparing cluster epochs: they do not order two separate overrides. |
| Where do witness IDs come from? | `NextID` of `default`, as before. Member IDs belong to a log. | One counter in the cluster: every move of a replica would be a cluster epoch. |
| What is in flight? | For each log, the pair of epochs that its last change was proposed against. Nothing has to clear it. | A flag, which a void batch would leave set. |
| The first incarnation | 0, so that no JSON changes. The simulator uses others, to find code that drops the field. | |
| Damage to the metadata | Two copies of each record, and sequence numbers. A gap makes the file corrupt, and the node replaces it as it did `node.json`. | Stopping at the first invalid record: one flipped bit would silently bring back an old identity beside a new log. |
| A failed append to it | Replace the file at once, and at the first change after each start. | Appending after a torn or unsynced record. |
| A deletion | A marker file, which is removed last. | Renaming the directory: `vfs` renames only files, and a quarantine may be inside. |

One change of 2.5 KB, on ext4 with a flush of 0.4 to 0.5 ms, three runs each, alternating, on a shared machine:

| Logs | Rewrite the document | Append to the metadata |
|---|---|---|
| 1 | 2.3 to 2.6 ms | 0.9 to 1.1 ms |
| 3,000 | 158 to 180 ms | 1.0 to 1.2 ms |

The runs with 3,000 logs were too short to include a new snapshot. That costs about two rewrites, since it has two copies, once in some 4,000 changes, and delays the changes that wait behind it.

**What failed.** The file first grew to 128 KiB out of the log's free space. On the simulator's small disks, standbys then counted as full and stayed out of the first commit set.
The appended records are now a part of the reserve, like the ballast, and at most an eighth of it.

## Rules that the code can already break

| Rule | Test |
|---|---|
| A cluster epoch ends no proposal, because the witnesses decide that again. | `replication.TestOnlyAnEpochOfTheLogEndsAProposal`, `witness.TestProposalIsDecidedAgainUnderANewClusterEpoch` |
| A batch is conditional on the cluster's epoch, and each transition on its log's. | `witness.TestBatchIsVoidInAnotherClusterEpoch`, `TestEachTransitionIsConditionalOnItsOwnLogsEpoch` |
| A reopened replica is another process. | `replication.TestReopenedReplicaDoesNotResumeItsTerm`, `witness.TestPrimaryWhoseReplicaWasReopenedIsReplaced`, `node.TestEachOpeningOfAReplicaHasItsOwnIncarnation` |
| The survey of `default` says nothing about another log's lost epochs. | `witness.TestNoOtherLogChangesWhileTheWitnessesMayLackEpochs` |
| Absence is not deletion, and only a log's members speak for it. | `replication.TestReplicaTakesOnlyItsOwnLogsPartOfAMessage`, `TestNodeThatIsNoMemberOfTheLogCannotAnnounceIt` |
| Journal pages outlast a log until its deletion is durable, and never return. | `wal.TestFailedDeletionKeepsTheJournalPagesAndCanBeRepeated`, `TestLogThatReturnsUnderItsIDHasNoneOfItsOldPages` |
| Released clients hear only of `default`, and its epoch rises with the cluster's. | `node.TestClientHearsOnlyOfTheDefaultLog`, `topology.TestChangeOfTheClusterRaisesBothEpochs` |
| An earlier build refuses the directory before it has a second log. | `wal.TestEarlierBuildRefusesTheDirectoryBeforeASecondLogExists` |

## Checked by an independent model tester

These ran on real processes, with four nodes and three or four witnesses, starting from the directories of 14876c23. No saved record was lost or changed.

| Case | Result |
|---|---|
| An upgrade after a revocation, a failover pause, a new `failure_timeout`, and changes of witnesses and members | The configuration and the history are identical, and the released commands work. |
| SIGKILL while a removal, a swap, or the addition or removal of a witness is in the Raft logs but not applied | The new build commits it. |
| SIGKILL once `metadata.tmp` exists, and once `metadata` does | The next start completes the migration. |
| Full node volumes, with and without the ballast | Reads work. Without it, `node.json` stays until there is space. |
| A restore and an adoption after a change of witnesses, made by either build | The revocation, `failure_timeout` and the set of witnesses survive. |
| `metadata` with flipped bits, zeroed records, random bytes, a cut or torn end, no bytes, or deleted, on every node at once | The cluster becomes writable without an override. |
| The released build on the new directories | It refuses them and changes no byte. A witness's file keeps its version until that witness joins the group. |

Seven mutations were tried, and the tests caught six. None noticed a migration that dropped the group's private key, so `witness.TestFixtureOpens` now checks it.

## What remains

**Creation, deletion, placement, moves** (`topology`, `placement`)

- A log has no name, and no change creates or deletes one. A batch ignores a transition of an unknown log. Creation must name the processes of the first commit set, with their disk IDs.
- `Cluster.Nodes` is derived from the members of `default`, and `insertMember` refuses any other log. Add kinds that make a node a member of a log, and the intent to remove a node. A node must leave `default` last.
- A change of the cluster is conditional only on `default`. One that depends on other logs, such as the end of a removal, must also wait until none of their changes is in flight.
- The JSON of a `View` derives the nodes from the members, which is right only for `default`. A new field of `Cluster` appears in it by itself.
- The cluster's default policy, grants, and tombstones of logs and of moved replicas, each until its host acknowledges it.

**Detector, batches, deltas, recovery** (`witness`)

- Whatever calls `getConfiguration` or `getDefaultLog` concerns `default`: the detector, rounds, operators' requests, saved offsets, the pushing of epochs, and the interval of snapshots. `newProbe` and `newPoll` name only that log.
- A `Vote` and a round carry the epoch of `default`. They need the cluster's epoch and a boot ID, and a probe's reply the list of logs that cannot lead.
- An entry holds the changes of one `Forward`. The leader does not yet gather those of several senders, or bound an entry's size.
- `Halt`, `MayLackEpochs`, `checkNodeEpoch`, the adoption, the restore and the quorums of nodes cover `default` alone. Other logs wait while the witnesses are halted or may lack epochs, but a skip of `default` ends that wait.
  **So recovery for each log must exist before a change can create one.** `diskReport` and `appliedSummary` compare only the epoch of `default`, too.
- An announcement carries whole records. A delta needs its base revision and the restore ID.
- Each log may keep 8 MiB of history, and a snapshot must fit in a frame. Snapshots and flushes still run on the detector's thread.

**Host state machine** (`node`, `authority`)

- `Host.replicas` is fixed at the start. Nothing but tests calls `CreateLog` or `DeleteLog`. Stop the replica's disk requests first, or a late one stores its identity again. Give a reopened replica the newest record of the cluster, and no answer to a poll from before its opening.
- Each replica has its own `authority.Peers`, polls by itself, gets every control message, and sends messages about one log. The host should poll once, route by log, and merge replies and proposals.
- `Peers.IsRevoked` compares the log's epoch with one of `default`. It belongs to the host, as do the contacts with witnesses.
- A halt ends the process, and the scrub lists the logs once.

**Quiescence and shared writes** (`replication`, `links`, `commitset`, `traffic`)

- All of it. A replica must keep its `Node` while it is idle. Only the links of `default` carry the cluster's record.

**Journal and deletion** (`wal`)

- Shared pages, bulk writes of segments, flush marks in the journal, a failed log that does not stop the ring, and limits on spares and on concurrent recovery.
- `findLog` and `refreshSpace` are linear, so opening all logs is quadratic. `CreateLog` holds the store's mutex over several syncs, and needs a form for many logs.
- A log that fails to open stops the store. Both copies of a metadata record being invalid costs every log its identity.
- If a log is deleted, the node restarts, all pages of that log's last generation are unreadable, and the log returns, its fence may be too low.

**Clients** (`client`, `session`, `httpapi`)

- Names, handles, shared connections and grants. A session is sent the locations of `default` unasked, and must ask for any other. It holds one `Locate`, which any location answers, so that needs one for each log. A witness refuses an operator's change of another log.

**Commands** (`admin`, `cli`, `metrics`, `archive`, `archiver`, `postgres`)

- They take the `View` of `default`. Those that need one record should take that one, once `--log` exists.

**Simulator and load** (`test/sim`, `lab`)

- Its checks follow one log, and its second log is not replicated. The tests of `node` announce the records of other logs themselves, in `announceOtherLogs`; delete that once the witnesses create logs.
