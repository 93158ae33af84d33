# How many changes can the witnesses commit in a second?

## The problem

With 3,000 logs on twelve nodes, the witnesses' leader committed about 160 changes a second during a cold start, at half of one core.
A killed node needs about 1,000 changes: 250 appointments, their 250 swaps, and 500 swaps of other primaries. A cold start needs 6,000.

**Roofline.** An appointment is 3 KB of JSON with its evidence, and a swap 2 KB. Encoding 2.2 KB takes 15 µs and decoding it 60 µs, so the leader needs at least
100 µs for a change, or 10,000 a second. A commit is one flush and one round trip of 2 ms. The rate was a sixtieth of that, so the limit was no resource.

## The cause

The leader's log showed four entries within 100 ms, and then a second without any. Each message was one event under one mutex, and each of the 16 connections got one turn
after all the others. A follower's acknowledgement therefore waited behind its earlier votes and forwarded proposals, each of which waited for 15 other events that evaluated rounds.
A commit took at most four entries of 128 KiB, and followers flushed each by itself. `log list` added a turn for each log.

## Changes

| Change | Gain |
|---|---|
| Connections decode their messages and queue them. One goroutine takes all that wait. Those that do not concern Raft or the group are one event, so a round is evaluated once for all its replies. A commit is one entry of up to 1 MiB, compressed. `log list` takes one turn. | Cold start on 16 shared cores: 46 s before and 13 s after, one run each, with the storage layer's cheaper opening in between. On idle cores the leader commits 2,300 to 2,900 changes a second, where the nodes supply no more. |
| Messages, entries and status replies are decoded by `go-json-experiment/json`. A change of a named log no longer encodes and validates the cluster's record. A follower sends a large batch's records only to each primary. The leader encodes announcements on other goroutines. A round that widens asks only the new members. A start encodes the snapshot once instead of three times. | Together: a cold start took 15 to 18 s instead of 23 to 24, and the longest wait after a kill was 1.3 to 2.0 s instead of 1.7 to 2.5. They were not measured apart. |
| `status` and `check` of many logs wait for the next shared heartbeat, which confirms an idle log's term, instead of waking it. | With the faster decoder: 372 to 390 ms instead of 531 to 705. |
| The callers of a metadata write are released together. Behind a mutex, those that it had covered could wait for the next write too. | Not measured apart. That mutex was 90% of the nodes' contention after a kill. |
| A new log waits up to 5 s for a placed standby that has never connected. Hosts reach the same log seconds apart. | 3,000 creations caused 1,200 to 1,700 swaps, and 10,000 now caused 840 on busy cores. The creation is no faster. |

**Changes of nodes could put off a failover.** Every epoch of the cluster ends all rounds, and only changes such as a revocation yielded to them. Additions, removals and settings
of nodes did not, and nothing yielded to an appointment that was queued, or while over 1,024 logs were suspected. In a test, 500 such changes in a row kept logs without a primary for as long as they lasted.
Now they all wait for the logs that were first suspected in the last 2 s.

**A creation of over 500 logs could pass the limit in parts**, because each part's dry run saw only the existing logs. Each now says how many the earlier ones planned.

## Result

Twelve nodes and five witnesses on one idle guest with 32 vCPUs and one disk, whose flush took about 0.3 ms in other runs. 3,000 logs with `sync_sites = 2`, and 10 MB/s on 1,200 of them.
Three alternating runs each. The later build also dials a dead peer once for all logs, and skips some maintenance of idle logs.

| | Target | `6e2376ef` | `2a72b661` |
|---|---|---|---|
| Kill: longest wait of affected logs, ms | 500 | 1,239 to 1,402 | 569 to 645 |
| Kill: of other logs, ms | 200 | 260 to 332 | 264 to 341 |
| Freeze: affected; others, ms (one run) | 2,500; 200 | | 2,553; 259 |
| Cold start, s | 5 | 20.2 to 23.6 | 9.9 to 10.8 |
| Creation, s | 10 | 12.1 to 13.3 | 11.9 to 13.4 |
| `status`; `check`, ms (one run) | 500 | | 330; 330 |
| A node is replaced: longest wait, ms (one run) | 200 | | 763 |

- In a cold start, 6 to 7 s pass before the nodes listen, since they recover all logs first. The 6,000 changes then take 3.3 s.
- The witnesses commit the 3,000 creations in 3 s. Each node creates about 105 replicas a second, with all twelve on one file system.
- After a kill, the 500 swaps are committed by 200 ms and the appointments by 300 ms. The new primaries need about 150 ms to propose their swaps, and 100 ms more to learn the result.
- The replacement took 36 s, and 939 of the 1,200 active logs waited over 200 ms, so the switchovers are not the cause. That has not been traced. On shared cores it made 180 changes a second,
  with no burst, and the nodes' profiles were those of the load.
- At `3e135d3f`, the first 9 s of a replacement had waits of up to 315 and 306 ms, and with half the rate of moves 656 and 276, so that rate stays. A third pair of runs timed out on a starved host.
  In all four, the waits over 110 ms after the warm-up lay between 10 and 12 s after the start of the load. That is `maxStoreInterval`, at which every replica that began together first stores its log in its segments.
  A run without a replacement has yet to confirm that cause. Creation took 8.6 to 9.5 s in those runs, with the storage layer's fewer writes.

**10,000 logs** ran once on 16 shared cores, at a load average of 120. Creation took 37 s and 31 s of CPU time on each node, against 12 s and 13 s for 3,000.
A cold start took 58 s and 48 s of CPU time, against 13 s and 11 s, so it grew by a factor of 4.3 for 3.3 times the logs. `status` took 1.5 s, and a node had 315 MB. One more log was refused in 61 ms.
In the simulator, 100 nodes with 200 logs kept every promise through a removal and a kill.

## Options that were not taken

| Option | Why not |
|---|---|
| CBOR | It decodes 2.2 KB in 17 µs against 23, and encodes in 9 against 15. That is not worth a second format and another library. |
| Raft's flushes on a thread of their own | No appointment takes effect before its flush, and messages that wait for one now make the next event cheaper. A slow flush still delays that witness's votes. Snapshots are encoded in the background, and stored after a failover. |
| Several Raft messages in one event | A response to a vote request takes the session of the sender's latest message. One large entry gives the single flush without that risk. |
| The leader applies its own entry without decoding it | It would save a quarter, and its state could differ from the followers' wherever JSON does not keep a value exactly. |

The first guess was again the cost of JSON. It was a third of the leader's time, and halving it gained only a third.
