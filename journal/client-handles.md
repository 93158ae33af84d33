# Handles for many logs in the Go client

## Problem

A client was one producer with its own connections. An application with 3,000 logs would have had 6,000 of them. A node's session had one held `Locate`,
one set of limits, and heard only of `default`. A name can also change its meaning: a log is deleted, and another gets the name.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is a handle? | A `*Client` with its own producer and `session.Session`. The mutex, the connections and the delivery of callbacks moved to a group that it shares. | A second type: every method, and every function that takes a client, would exist twice. One session for all logs: the search for a primary is tuned and simulated for one. |
| Does `Log(name)` cache? | No. Each call gives a new handle. | A cached one would still be bound to a deleted log when its name is used again, and one user's `Close` would end another's. |
| How do logs share a connection? | The links of replication connections: `LinkSelect` and `LinkClose`. One log on the first link sends the same bytes as before. | Routing by log and producer. A session closes a link to be rid of the results that it owes, and would take those for the results of its resends. |
| How is a slow log kept from stopping the connection? | The node's limits belong to the link, and a client with several links stays below them. An append that waits for the host's budget leaves the inbox, and its link's later ones are refused meanwhile. | Refusing every append that would wait: large ones would starve. Queueing the later ones: that memory is in no budget. |
| When is a shared connection replaced? | When a link has been silent for its timeout, and no frame for any link arrived in that time. | At each link's timeout: one stuck log would make all others resend. Never: a lost connection would stay. |
| Who turns a name into an ID? | A linearizable read of the witnesses, over HTTP connections that the lookups share, before the session starts. | The first node that knows the name. Just after a log is created again, a stale primary of the old one would acknowledge appends that the caller takes for the new one's. Lookups inside the session: an answer "unknown" would also fail the calls that began after the question, and so after a creation. |
| And without a quorum? | Every node and witness is asked, and the latest `CreatedAt` wins. "Unknown" is never the answer. | Waiting: an existing log must stay reachable. |
| What proves a deletion? | A linearizable read that lacks the bound ID. | A node's lack of a replica, which a move and a new log show too. |
| Where does a client look after a move? | At every node. Each connection hears the locations of `default`, whose members are all nodes, and a log's candidates end with those. | A list of nodes in each refusal: 3,000 copies of one list. |
| What is in a cursor? | The log's ID, which decides, and its name, which tells "another log" from "created again" in the error. A cursor without them belongs to `default`. | Accepting a short cursor on any log: earlier releases printed those for `default`. |
| Who announces locations? | Two goroutines of the host, from a set of changed logs and a table of subscribed links. | Two for each replica, as `default` had. |

Without a quorum, a new handle can still bind to a deleted log, if a node that has missed the deletion answers and no process that knows the new log does.
The client then has no way to tell. It gets `ErrLogDeleted` once the witnesses answer and those nodes have closed the replica.

A frame is not split, so an append of 16 MiB delays the other logs of its connection for as long as it is on the wire.

## Cost for one log

`epochlog bench` for 4 s against `dev up --topology small`, with everything on three cores of a shared machine, on a disk whose flush fits in the median commit of 0.4 ms.
Records a second, in three alternating runs:

| Load | Before | After |
|---|---|---|
| 1 connection, 1 KiB | 2,101, 2,140, 1,840 | 2,021, 2,130, 1,854 |
| 4 connections, depth 32, 100 B | 95,443, 104,737, 99,411 | 107,478, 111,100, 95,548 |
| 200 connections, 1 KiB | 29,272, 28,576, 27,813 | 28,871, 28,337, 26,746 |

The last row was lower in every pair, so it was measured again with records of 100 B, 14 times each, in both orders. These are the medians and ranges:

| | Before | After |
|---|---|---|
| Records a second | 35,628 (30,376 to 39,064) | 34,736 (28,373 to 40,075) |
| The client's CPU for each, in µs | 28.1 (23.4 to 29.9) | 27.8 (24.6 to 33.9) |
| The primary's | 28.8 (26.2 to 32.8) | 29.5 (26.7 to 35.8) |

This machine cannot tell a loss of 2% from its noise.

## Many handles

300 handles of one client against the same kind of cluster, one run each:

| Case | Result |
|---|---|
| Binding all names at once | 0.27 to 0.37 s |
| With every witness frozen | 1.1 s |
| With one witness left, which has no quorum | 2.0 s |
| The client process when idle | 4 goroutines, 13 descriptors, 2.4 MB of heap |

## What failed

- A witness without a quorum holds a linearizable read, but answers any other at once. While both counted as one sign of life, each lookup waited for it again, and 300 took 4.8 s.
- `Pipeline.Close` did not wait for an append that was still looking up its log, so `epochlog append` lost the cause of its failure.
- A search counted as exhausted once every node had failed, and any one rejection was then final. A node without the log fails too, so a seed whose address another cluster had taken over failed the first appends of a new log.
  Now only a member's rejection counts once a node has answered that it lacks the log.
