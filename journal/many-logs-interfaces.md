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

## What was built on them

Each part has its own entry: [placement](placement.md), [the witnesses](witnesses-and-many-logs.md) and [their recovery](witness-recovery-of-many-logs.md), [the host](host-state-machine.md),
[the client](client-handles.md), [the commands](many-logs-commands.md), [grants](grants.md), [the archive](archive-of-many-logs.md), [PostgreSQL](postgres-many-logs.md), [the overview](overview-of-logs.md),
[quiescence](quiescence.md), [quotas](log-quotas.md), [the simulator](simulator-many-logs.md) and [the harness](many-logs-harness.md). [Many logs at scale](many-logs-at-scale.md) has the figures and what remains.
