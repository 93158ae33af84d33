# Recovering the witnesses' records of many logs

## Problem

Halts, the survey of members, adoption and the restore knew one log, which is on every node. With more, the same rules give wrong answers:

- Half of the nodes can leave out every replica of a log. Witnesses that all restart from old disks also pass the restart rule whenever the epoch of `default` has not moved.
- A lost epoch may have moved a log away from every member that the witnesses know. Those would create empty replicas from the old record, and get a second primary.
- A lost epoch may have created a log, deleted it, or done both under one name.
- No node has every record, and 10,000 records do not fit in a message.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Whom does the survey ask, and about what? | Every node, about all that it knows, in pages by log ID. It runs after each restart without a leader, waiver, restore and halt. | The members of each log: they miss a move and a creation. A survey after each election: a failover would wait for it whenever the leader dies with the primary. |
| Where is its progress? | In the Raft state: for each node the event that its report follows, and for each log the index of its last skip. Any witness computes what a log waits for. | The leader's memory, as before: each new leader needed every node again, and no other witness could explain a refusal. |
| How is a lost move or deletion noticed? | A host keeps the epoch of each removal that it executed, reports it, and opens no replica for an older record. | Inferring it from a missing replica: that looks like an emptied disk, and the witnesses' own announcement recreates the replica before they have asked. |
| Who adopts? | The operator's override is one change of `default`. The leader then adopts the other logs in batches, also from nodes that return later. | A request for each log: thousands of plans, and a command that can stop halfway. |
| Does an adoption spend an epoch? | Not for other logs, unless it edits the record. | Always adding one: a second restore adds another, which hides a lost epoch with the first number. |
| Does one log's halt stop the others? | Only while a node is unreported and no operator has overridden. | Stopping all, as for `default`: one returning node would end failover for 10,000 logs. |
| May a log fail over without its primary's report? | Only after `--allow-data-loss`. That primary may have swapped the successor out in a lost epoch. | Skipping epochs at once, as `default` does. The plan of the override shows the commit set of `default`, but could not show those of logs that the witnesses did not know yet. |
| Is a lost deletion repeated? | If a member of the commit set executed it, or every node has answered this leader and that commit set has moved or has no replica left ([the bug](bugs/bug-repeated-deletion-destroys-saved-records.md)). | Always: if only an async standby heard of it, the primary has gone on saving, perhaps for days after the restore. |
| When is a name known to be unused? | After a loss, once every node has reported. After a restart, once all but one have, so only an unnoticed rollback can hide a log, and only one with no synchronous standby. | Every node after a restart too: a power cut that one node does not survive would stop creation. |
| Two logs with one name | The later `CreatedAt` keeps it, and the other is renamed. | Deleting the earlier one, for the same reason. Renaming both: every client of the live log would fail. |

`default` keeps two differences. Its record carries the cluster's, so its halt stops every log, and its adoption is the operator's own change. The choice of the record, `chooseAdoptedRecord`, is the same for all.

The deltas needed no restore ID after all: hosts and witnesses compare digests of their epochs, which show any rollback.

With stub nodes and simulated time, empty witnesses got back 10,000 logs of five replicas each in 21 s (`BenchmarkRestoreOfTheMostLogs`).
Nearly all of that is 417 pages of records from the farthest node, one in each round trip of 40 to 50 ms.

On real processes, `failover --trust-disks` restored 300 logs in 0.7 s (one run, five nodes on three shared cores).

Of 25 mutations of these rules, the first tests caught 17. The other eight each got a test, among them the skip for a node that is no member,
and the choice of the newest record when the stale one arrives last.

## Wrong guesses

- The first design made the override for the other logs a second adoption of `default`. Two adoptions in a row hide a lost epoch, so `KindAbandonEpochs` is an ordinary change, which skips.
- Blocking the removal of a node for as long as epochs may be lost was a deadlock: that state ends only when the silent node is removed. Only a halted log blocks it.
- A remembered removal of a log that the witnesses do not know seemed to prove a loss. It does not, since they forget old deletions. It counts only once a loss is known.

## Independent check

An independent model tester read these rules and tried them, and found [three](bugs/bug-repeated-deletion-destroys-saved-records.md) [ways](bugs/bug-second-rollback-reuses-the-first-survey.md)
[to lose records](bugs/bug-override-appoints-without-a-plan.md). What it left as it is:

- The README's limit on a log of one silent node holds only together with the choice that one dead node stops no creation. Waiting for every node would remove it.
  The entry now says so. With two silent nodes creation must wait, since they could have a whole log with a synchronous standby.
- A primary that was restored from an old image counts as proof that no lost epoch saved a record. That is what `--trust-disks` asks the operator to rule out.
- Clocks decide which of two logs keeps a name. A wrong clock renames the live one, and loses no record.
- The confirmed deletion of a log that is renamed between its plan and its commit reported that it was done, although the renamed log remained. It now fails with the new name (`test/fault/renamed_log_test.go`).
