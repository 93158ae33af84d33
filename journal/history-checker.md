# Checking histories of real processes

## Problem

Half an hour at 40,000 records/s is 72 million appends, each read back from nine nodes. The history
has to be checked against eleven promises, in bounded memory, while it is made.

## Options

- **Porcupine on the whole history.** It keeps every operation and searches for an order. Not tried at
  this size: a log cannot be partitioned by key, and 3,000 calls are concurrent.
- **A sliding window in memory.** Bounded, but blind where it matters: a node that returns with an old
  disk serves old offsets.
- **No search (chosen).** Every record is unique and every result names an offset, so the order is
  given. Real time holds if no call returns an offset below the highest one that any call had returned
  when it began. Two tables, from offset to record and from append to offset, catch loss, duplicates
  and refused appends. They are files, of which 32 MiB are mapped at a time.

An append and one read of 1 KiB cost the checker 0.4 µs (`BenchmarkAppendAndRead`).

Porcupine became the oracle instead: both judge 500 random histories and must agree. At seed 341 they
did not. The checker accepted a saved offset that lay inside an atomic append, and now refuses it.

Promises about disks and holds cannot be seen from a client. For those the harness samples each
process's own report, and compares it with the offsets that clients had been told *before* the sample.
A sample counts against the commit set only if a linearizable read afterwards finds the same epoch.
The administration client's ordinary read is not linearizable, so the harness uses a dry run.

## Does it detect anything?

Each rule was broken in a copy of the source, which then ran
`faults run --topology small --seed 1 --duration 150s --rate 1000 --connections 32 --history-bytes 1MiB`.

| Broken rule | Promises reported | First evidence |
|---|---|---|
| Acknowledge without the standbys | 1 | episode 1: a standby was durable to offset 2637, and 2638 was saved |
| Serve unsaved records | 1, 11 | episode 1: a query returned less than a reader had seen |
| Store a retry again | 10 | episode 2: one append at offsets 2802 and 2814 |
| Answer a query without confirming the term | 11 | episode 2: a stale saved offset |
| Report no lag | 7 | episode 1 |
| Serve reads before catching up | 11 | episode 1: offset 0, with 220 saved before the restart |
| Serve reads after removal | 6, 11 | episode 1 |
| Keep a removed member's hold | 5, 11 | episode 1 |
| Never release log | 5 | at the end: 122 MB retained for a window of 1 MiB |
| Release held log | none at first, then 9 | at the end: two resyncs of intact disks |

The last one passed 34 episodes. A resync was excused if the node had *ever* lost its disk, and in a small
cluster every node soon has. The excuse now ends when the cluster is next healthy.

A skipped flush cannot show here, because the page cache survives a killed process. That is left to the
simulator, and to `faults observe` on machines that lose power.

## Wrong guesses

- The first run at full load reported a pause of 0.9 s during a removal. It came in the first second,
  while 3,000 writers were making their first connections. They now connect before the load starts.
- Conditional appends can hardly win against 40,000 records/s, so the other writers pause for 40 ms in
  each second.
- Two tests assumed that a record which an async standby has served is on its disk. It flushes up to 200 ms
  later, so a killed standby can return with less than it served. No promise is broken, but a forced
  failover can lose a record that a reader saw in the surviving site.
- A soak of 40 s at 2 MB/s reported growing memory on every data node, by about 1 MB for each 1 MB written.
  That is the log's cache filling. In 200 s at 4 MB/s the primary levelled off at 234 MiB; the synchronous
  standbys, at 200 MiB, had not yet.

## What it found in the product

A reader's certificate that tried to append had its connection closed. The client retried for its whole
timeout and reported an unknown outcome. The node now refuses the append itself.

No run of the unmodified code has violated a promise, apart from the pause above:

| Topology | Load | Duration | Appends saved | Epochs | Failovers |
|---|---|---|---|---|---|
| birchmoor | 2,000/s | 8 min | 662,709 | 359 | 55 |
| birchmoor, two seeds | 1,000/s | 12 min each | 938,272 | 948 | 135 |
| 3 nodes; 3 nodes with one synchronous standby; 5 nodes. Timeouts of 150 and 700 ms | 600/s | 8 min each | 657,001 | 1,565 | 284 |
| birchmoor, on a real disk | 40,000/s from 3,000 connections | 50 s | 1,718,398 | 49 | 7 |

After faults in the main site, the primary often ends up in another site, and stays there until an
operator switches over.
