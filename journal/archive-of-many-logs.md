# The archive of many logs

## Problem

Logs inherit `archive_url`, so they share a store. Segments already had the log's ID in their keys, but four things assumed one log:

- The identity. Each log commits its own archive ID, and `CheckIdentity` compares epochs, which each log counts by itself.
- "The store has an object of this cluster" stood for "this is our store". Another log's object in another machine's directory passed that test.
- Ancestors applied to `default` alone, and the choice between a cluster and its restored successor looked at `default` alone.
  A successor that had written only named logs passed for a drill, so a second restore would have dropped its records without a word.
- Every replica opened an S3 client and read the identity every 5 s, and every uploader listed as often.

## Layout

| Option | Verdict |
|---|---|
| One identity for the cluster | Logs would race to create it, and a change of URL in one would have to agree with all others. |
| `clusters/CLUSTER.log-ID.json` | Built first. It works, but the search for clusters lists every log, and an operator who deletes `CLUSTER/` leaves 20,000 files. |
| One catalog document, written by `default` | `default` may have no archive, or another. Its uploader does not know the other logs. |
| `CLUSTER/catalog/log-ID/`, written by that log alone | Chosen. Nothing is shared, and one listing gives all names, since they are in the keys. |

The name is not part of the identity, because a recovery of the witnesses can rename a log. An entry is keyed by the log's epoch, and a deletion is
the log's last entry. So an uploader that has missed the deletion cannot revive the log, and a log whose deletion the witnesses have lost does, since its epochs skip.

The entry has the policy. With the topology's policy instead, a restored log could get a shorter `archive_age`, report its archive complete, and lose the rest with the old cluster's objects.

A log whose entry is lost is found by listing the directories under `CLUSTER/`. It might be the new owner of a name, so it blocks every selection by name.

## Deletions

The witnesses have no access to the store, so each node that deletes a replica records the deletion, from a queue in its metadata. Writing it before the commit would make
a deletion wait for the store, and a failed deletion would then hide a live log from a restore. A missed record errs the other way: the log comes back, or `init` asks.

Nothing expires a deleted log. That would need an owner after the last replica has gone, and a mistaken deletion is when the archive matters most. `archive purge` is explicit.

## Requests

One listing of the whole cluster's prefix for each host was considered. It lists the objects of other hosts' logs too, so its cost grows with the cluster, and its results would be a second path into the uploader's inventory.
Instead the existing audit takes turns, in a `Schedule` without I/O that the simulator runs too. A log that has uploaded since its last audit needs no turn: its nodes are about to release those segments, which is when a listing can still save them.

| Idle logs, all uploaded by one host | Requests a second |
|---|---|
| 100 | 38 |
| 1,000 | 42 |

Those are from `TestRequestsOfIdleLogsDoNotGrowWithTheirCount`. Turns alone would take minutes to end an outage for all logs, so a change that one log sees sends the others ahead of the queue.
The primary took 30 s without an answer of the store for a stall, which an uploader that awaits its turn exceeds. Its report now says whether it waits for the store at all.

## Not done

A restore into a running cluster needs a way to seed a new log's replicas from the store. `init` writes the last segment into the bundles instead.
