# One name, one log

Five bugs gave one name two logs, or kept a deleted log alive. Each inferred a fact from a missing entry.

| Missing | Was taken for | Now |
|---|---|---|
| A node's tombstone | Its confirmation of the deletion | The deletion lists the nodes that it awaits. [The bug](bugs/bug-readded-node-confirms-deletion.md) |
| An evicted deletion | A lost creation | The log's time of creation decides. [The bug](bugs/bug-forgotten-deletion-revives-log.md) |
| One node's report | No further log | Creation waits for every node. [The bug](bugs/bug-two-logs-get-one-name.md) |
| A node's replica | No knowledge of the log | The node answers from its past removals. [The bug](bugs/bug-new-client-reads-deleted-log.md) |

## Options that were rejected

- **The Raft index of a creation in each record,** to tell an evicted deletion from a lost creation. Existing logs have none, and a restore from a node starts the indexes anew. Every record has `CreatedAt`.
- **The IDs of all deletions.** They grow without bound, and any bound only moves the bug.
- **A mark in the cluster's record before the first log without a synchronous standby,** so that only such clusters wait for every node. The mark must reach other nodes before the creation commits,
  and before each change of `sync_standbys`. It is the next step if the wait after a power cut matters.
- **The name in each append,** to end the writers of a renamed log. Released clients do not send it. A writer fence stops those too.

## What remains

A client that reaches no process which knows of a deletion reads the stale copy. That is the same as a log that exists, so no fix keeps logs readable without witnesses.
While the witnesses are known to have lost epochs, a replica whose deletion they have forgotten still counts as a lost log. An override then brings it back, as it does after a restore that forgets all deletions.
