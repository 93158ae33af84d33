# Readers that take no data

## Problem

A reader held its message, and so its share of the 64 MiB read budget, until its socket had taken all of it or 10 s had passed.
With 256 KiB each, 256 stalled readers held everything, and every other reader of that node waited for their timeouts. Two
stalled readers of the largest records did the same. Memory was bounded, but the bound was one that any reader could exhaust.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A shorter timeout, or disconnecting the slowest holder when another waits | A slow but working reader of a large record would never get all of it. An HTTP client sees an error. |
| No budget: stream every batch from the log in 64 KiB pieces, as links do | The HTTP encoder needs a whole verified batch before its first record. |
| Wait until the socket is writable, and only then take budget | A message can be larger than the socket's buffer. |
| Take the buffer away from a blocked writer | Its stack still refers to the buffer, so the collector cannot free it. |
| **A lease, and encoding the message again** | One mechanism for both protocols, and a slow reader loses nothing. |

## Design

`wire.ReadSink` separates `Encode`, which is deterministic and never blocks, from `Send`. The node cuts the output into 64 KiB pieces.
While the message holds budget, another goroutine sends each piece. If the lease has expired and some reader waits for budget, `Encode`
gets an error and returns, and the buffer is released. When the blocked piece has gone out, the reader queues for budget, reads the
same batches again, and discards the output that it has already sent. If the log was released or replaced meanwhile, the connection
closes inside the message, which no client takes for an end.

- A message of up to 32 KiB takes no budget, so readers that follow the end usually wait for nobody.
- Messages over 1 MiB have a budget of their own, so an ordinary reader never queues behind them.
- A message's last piece is sent after its lease has ended.

**The first lease was wrong.** It lasted 5 ms plus the message's length at 256 MiB/s, from the moment of acquisition. Under the race
detector, reading 8 MiB again seems to have taken longer than that, so that each lease sent about one piece: ten such readers needed 115 s. A lease now starts
when the message is ready, and lasts 5 ms plus twice the time that it took to prepare. The same test takes 4.8 s. This also bounds the
share of time that goes to repeated reads, on any machine.

**The goroutine for each piece was not free.** One reader of cached log got 485, 538, 537 and 471 MB/s with it, and 683, 697, 846 and 608 without, and could not follow a bulk load.
So up to eight leases of ordinary messages are pinned: they never expire, and send directly. Stalled readers can keep those, which is 8 MiB of 29. The same read then gave 681, 721, 616 and 684.

## What is left

A reader that has just stalled still holds its budget for one lease. When many stall at once, a healthy reader waits for them in turn: by
calculation, some tens of milliseconds for 1,000 with ordinary messages, and longer if it and they read records of many MiB. That was not measured.

## Tests

`TestStalledReadersKeepNoBudgetFromOthersAndResume` stalls 300 readers, or 14 with 8 MiB records, that have no timeout at all. It then reads the log,
resumes them, and verifies the bytes of one. With revocation disabled, both cases time out.
`TestStalledReadersCostThePrimaryBoundedMemoryAndStopNoOne` stalls 150 native and 150 HTTP readers of 900 KiB records on a real primary, and then appends and reads.
The primary's peak memory grew by 122 MiB in one run.
