# Simulating many logs

## Problem

Every check followed one log, through fields of the simulated host and disk. A second log existed only to share the journal, and was not replicated.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where does a log's state live? | `logSimulation`, with a `replica` for each host and a `diskLog` for each disk. `default` is one of them. The split left the step counts of 130 seeds unchanged. | A default replica embedded in the host: a check could have read the wrong log and still compiled. |
| How does the oracle learn of epochs? | The witness reports each transition, also those that it replays at a start. | Reading histories after a step: a deletion leaves none, and they do not order two logs. |
| Which log does an action aim at? | One drawn from the action's own seed, in a stream of its own. So plans with one log are as before. | Naming the log in the plan: IDs depend on the run. |
| When may a disk be lost? | If the fault model allows it for every log that it has held. A flipped bit asks only its own log. | |
| What proves a tombstone? | An epoch without the host since that disk last stored any of the log. | The newest epoch: a node that was added again may rightly delete its earlier replica. |

## Planted errors

Each was run against the scenarios of logs and 30 random seeds.

| Error | Scenario | Seeds |
|---|---|---|
| An append omits its log's ID | fails | isolation |
| The archive uses the keys of `default` | archive | archive |
| A new log's ID follows from its name | fails | missed: the witnesses refuse the creation |
| A halted replica is deleted | deletion | deletion |
| A tombstone is acknowledged without a deletion | progress | progress |
| A stored replica starts as confirmed | non-members | non-members |
| A node that is no member of the log may attach | missed | authority |
| A node leaves while a log has it | non-members | non-members |
| Any replica's halt ends the process | no halt | no halt |
| A surplus replica stays | fails | progress |
| A missing replica is not added | missed | progress |
| A cluster epoch ends a proposal | invariant | missed |
| A reopened replica keeps its incarnation | epochs | epochs |
| The survey omits other logs | fails | missed: no seed loses an epoch |
| The first term ignores disk IDs | invariant | missed |
| Digests never differ | fails | progress |
| A log that the witnesses call unknown is deleted | missed | missed |

The last is not reached: witnesses that lack a log of which a node has an epoch halt, and give no verdict.

Two scenarios first passed with their error. One ended the proposal while its candidate still looked best, so the primary proposed it again.
In the other, the failover came before the replica was open again.

## What the sweeps found

Five faults of the product, none of which lost a record: [the archive's identity](bugs/bug-logs-share-archive-identity.md), [leftover files](bugs/bug-interrupted-creation-leaves-files.md),
[a false refusal](bugs/bug-created-log-reported-as-refused.md), [a needless failover](bugs/bug-failed-creation-deposes-primary.md) and [a wrong reason for a wait](bugs/bug-blocked-removal-looks-like-progress.md).

These failures were the simulator's own:

- A destroyed node counted as an intact disk of a log that was created later.
- A creation may take the policy of any epoch of `default` during its request.
- A creation can name disks that are lost before it commits. If that is all of them, the empty log needs `--allow-data-loss`, since the witnesses cannot tell that from a loss.
- An override of the witnesses forces a new term in each log, which resets the holds as any override does.

## Review by an independent model tester

| Change | Verdict |
|---|---|
| The loss of documents spared each log without segments | A narrower fault. It is restored, and [the product is fixed](bugs/bug-empty-log-refuses-its-store.md). |
| Holds could reset at any forced term | Weaker, also for `default`. That now needs an override of the witnesses, and a log other than `default`. |
| A destroyed node is no intact disk | Right. Such a disk passed only for a log without records, whose other copies could then all be destroyed. |
| The operator overrides a log whose first disks were lost, or abandons epochs | Each only when the witnesses' status names that command, and after that fault. |
| The operator hands over a retiring replica's window | On the planner's own condition, for which it prints that command. |

The random runs had no flipped bit in a shared file, and now have two faults for that. One in the journal counts against the log of that page alone, and one in the metadata against none.
A reader of the metadata that stops at the first damaged copy fails the check of epochs within a few seeds.

Of 2,600 further seeds, 2 failed:

- The witnesses rightly asked for `--trust-disks` beside a log that had lost a page of the journal, but the simulated operator forgot that damage once the ring had overwritten the page. That is corrected.
- Open: a node was added again with old log, lost power before it had attached, and was removed after a new window had come to cover that log. The cluster never knew of that copy, and records no loss.
  The check demands one at a removal, although it exempts an unreported copy that a fault destroys.
