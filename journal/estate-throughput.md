# What limits 1,200 active logs?

## The problem

With 3,000 logs on twelve nodes, 1,200 of them active, the cluster [fell up to 14 s behind](many-logs-at-scale.md) at 20 MB/s. The target is 200 MB/s with a p99 of 6 ms.
About a third of the nodes' time was storage; see [the shared journal](shared-journal.md). This entry is about the rest.

**The roofline.** With a Zipf exponent of 1.2, 200,000 appends a second make about 100,000 batches, because all but the 14 busiest logs have one append in each.
A batch took about 14 messages among five replicas: the log, the saved position, and their acknowledgements. Heartbeats add 150,000 a second at any rate.
Twelve committers thus have 8 µs for both ends of a message, with its share of the ticks and the journal. One write to a loopback socket takes longer.

## The changes

| Change | What it replaced |
|---|---|
| One write to each peer in each round | A system call for each frame. One with a grant also took a turn of the connection's goroutine, and every other log waited for that. |
| Large frames have two senders of their own, and go in parts | A large record for an asynchronous standby held the connection while it waited for grants. |
| A round visits only the replicas with an event | It took the output of each log that had been written to in the last half second. |
| Ticks take 100 µs of a round, or a quarter of a long one | All that were due ran at once, and a pause followed slow ones. |
| Maintenance runs when an input changes, or once a second | Ten plans a second on each replica, and a ledger for the wait set after each. |
| A crowded host ships under 16 KiB with its heartbeats, and ticks less | Slots of 5 ms for each asynchronous standby, and a message for each saved position. |
| A failed dial stands for all links for 50 ms | Connections for each log while a node is down. |
| Memory is released once half of the active logs are suspended | An idle node allocates too little to collect, and their buffers were two thirds of its heap. |
| The load generator reads full ranges from the start | About 10,000 TLS handshakes during the measurement. |

A host is crowded while commits wait for more than 64 of its active replicas. Its standbys then lag by about 100 ms instead of 5, and a frozen one is noticed up to 60 ms later.
The count was preferred to the committer's load, which the change itself lowers, so that it would oscillate.

## Gains

One guest with 32 vCPUs ran all processes and the link emulator, with `sync_sites = 2`, `segment_bytes` of 1 MiB and `history_bytes` of 128 MiB. Each load had 4 s of warm-up and was measured for 6 s, and was read back.
The guest's CPUs waited for their host for 140 to 510 s in each run of 110 s, so the figures are noisy. The disk's flush was not measured; it took about 0.3 ms in other runs.
All columns have the shared journal. Latencies are the p50 and the p99 of the 100 busiest logs, in ms; the quiet ones were up to a third lower.

| Offered | Without the changes to the nodes (one run) | All but crowding (three runs) | With crowding (three runs) |
|---|---|---|---|
| 20 MB/s | 133, 280 | 25, 71; 45, 115; 32, 101 | 39, 111; 16, 48; 23, 80 |
| 50 MB/s | | 141, 411; 99, 205; 118, 227 | 241, 673; 53, 132; 63, 155 |
| 100 MB/s, saved | | 59 and 60 MB/s | 94 and 68 MB/s |

The first changes were not timed apart. They lowered the nodes' writes at 20 MB/s from 201,000 a second to between 88,000 and 117,000.
An idle replica takes 70 KiB instead of 147.

**The targets are missed.** One machine carries 50 MB/s, and saturates below 100. The nodes take about 15 cores at every rate from 10 MB/s, which fits twelve committers that never sleep:
a higher rate only makes their rounds longer. The link emulator takes 2 to 4.5 cores, and the load generator 3 to 5.5.
A profile on a busier machine was flat: of the committer's time, a third took the replicas' output, a quarter read links, and a fifth ran ticks.

At 10 MB/s, the longest wait of any log was 693 ms without crowding and 949 ms with it when a node was killed, and 2,529 ms when one froze (one run each; targets 500 and 2,500).
An idle node took 0.17 cores 25 s after the creation (target 0.05). In a profile, a third of that was the heartbeats of its 22 connections and a quarter the witnesses' probes.
The scrub, the store's maintenance and the polls of storage, which grow with the logs, were a sixth together.

**One log**, against `14876c23` with `benchmarks/compare.py`, three runs of 4 s each in turn. These include all other changes since that commit.

| Scenario | `14876c23` | Now |
|---|---|---|
| `concurrent`, thousand records/s | 229, 259, 253 | 220, 241, 208 |
| `batched`, thousand records/s | 647, 703, 568 | 644, 700, 672 |
| `steady`, p99 in ms | 4.6, 3.3, 5.1 | 7.5, 3.3, 3.3 |

So `concurrent` is 4 to 18% slower. Part of that was seen before these changes, and its cause has not been found.

## Left

- **Shards.** The committer is the limit, but this machine has only about five idle cores for twelve nodes. They would pay on separate machines.
- **Heartbeats of active logs** are still one for each link. They could share the connection's, as those of quiescent logs do.
- **Round trips, flush times and probation** are still each log's own. A closed connection already ends all its links at once, and the proposals share messages.
- **An idle log with an archive** still ticks once a second. The staleness of its listing, which holds releases back, is found by those ticks.
- A large record that commits wait for still delays the other logs' frames of over 64 KiB on its connection.

## Check of the changed tests

An independent model tester read them. `TestSendersShareOneCompression` needs its larger record, because smaller frames are no longer shared, and is as strict for those that are.
The tests that replaced those of the send queue missed one case: with both bulk senders merged into one, they all passed. `TestLargeCommitOvertakesALargeFrameThatWaitsForGrants` covers it,
and `TestTicksOfARoundStopAtABudgetThatGrowsWithTheirWait` covers the tick budget. Each fails with its mechanism removed.
