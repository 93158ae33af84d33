# The code against what it relies on

The simulator runs the state machines, and nothing of the code that gives them sockets, disks and certificates. `internal/node`
had no unit tests, and neither had the poller. This is a reading of that code against its dependencies, and of every warning in the
documents. Nothing here was timed.

## Faults

| Fault | Fix | Test that failed before it |
|---|---|---|
| crypto/tls writes from `Read`, to answer a key update or send an alert. On a full socket, the poller then waited for an event that only it could deliver. Every client of that shard stopped. | A write to a polled socket never blocks. What does not fit goes out with the next frame, up to 2 MiB. | `TestWriteFromTheReadPathDoesNotBlockThePoller` |
| An append takes its budget before its body arrives. Four clients that stopped inside a 16 MiB append held all of it for 30 s, and every other writer was refused. | While others wait, an append is refused after 250 ms without a byte, or after 10 s. The connection stays open. | `TestStalledBodyYieldsItsBudget` |
| A client that closed its sending side lost its outstanding results, so saved appends ended as unknown. | The session closes after the last reply. | `TestHalfClosedConnectionGetsItsResults` |
| Zero-filling synced the flush's own open file. Linux reports a failed writeback once to each open file, so where O_DIRECT falls back to the page cache, a flush could succeed just before maintenance recorded the error. | Zero-filling has its own open file. | `TestMaintenanceCannotTakeTheErrorReportOfAFlush`, which checks the file, not the race |
| An append admitted after a wait kept its budget until the next poll. A client that neither reads nor writes never gets one. | The admitting goroutine submits it, or starts its timer. | None: found by reading. |
| The poller listed a stream before its socket read from it. An event already collected for the descriptor's previous use could start a blocking read, and end the new session. | The stream is listed last, under its lock. | None: the window is a few instructions. |

For the stalled body, a minimum rate was rejected. Many connections that share a slow link would all fall below it, and their
refused bodies would still use the link.

## Checked, with no fault

| Code | Source | What it relies on |
|---|---|---|
| Resumed reads | Go 1.26 `crypto/tls/conn.go` | A read error is sticky unless it is a temporary `net.Error`. `EAGAIN` is one, and a wrapped errno is not. A partial record stays buffered. |
| Edge triggering | epoll(7) | A short read of a stream means that it is drained. The poller reads on after a hang-up, and rearms when it stops early. |
| Certificates | `crypto/tls/common.go`, `handshake_server_tls13.go`, `crypto/x509/verify.go` | `VerifyConnection` runs whatever `InsecureSkipVerify` and `ClientAuth` say, the key is proved for any certificate presented, and only a nil pool means the system's roots. |
| `Ready` | etcd raft 3.7.0 `doc.go`, `raft.go` | `doc.go` holds every message until the hard state is stored. The witness holds only vote requests and the three responses that `raft.send` itself delays. It skips `ApplyConfChange` for a refused change, where the documented call would change nothing. |
| Linearizable reads | `read_only.go`, `raft.go` | Heartbeats carry Raft's own counter, so a retry may repeat its context. A single voter answers without a committed entry of its term, which would be stale after a restart; the witness asks only when no `Ready` is pending, and by then it has one. |
| Flushes | Linux `mm/filemap.c` | A failed sync is final, and the tail is rewritten after a restart. |
| `restore_command` | PostgreSQL `xlogarchive.c` | Only a signal or a hard shell error aborts recovery, hence status 200. |
| Receiver | PostgreSQL `walsender.c` | A shutdown waits until the flush position equals what was sent. |

The order of file sync, rename and directory sync in `vfs`, `wal`, `provision` and the witness's storage, and O_DIRECT's alignment,
were read without a source at hand, as was the rest of the replication protocol.

## Defaults

| Question | Decision |
|---|---|
| Any writer could trim. | **Changed.** A writer may trim only under `history_until_trim`, where the operator has left history to the application. `Apply` checks it, so a policy change cannot race it. A new role would have meant a second certificate for `postgres trim`. |
| `trim` does not ask in a script. | Kept. Its argument names what it destroys, and an empty one is a usage error. |
| `verify` exited with 0 beside an unread node. | **Changed** to 4. `--allow-unread` gives the old result. |
| A restart forgot known damage, and began the scrub again. | **Changed.** `scrub.json` keeps both. At five days for each terabyte, a node that restarted more often never checked its newer log. The scrub resumes only once the node serves reads: a node with known damage is not appointed, so one bad sector of old history could otherwise keep a restarted cluster without a primary. |
| Clients did not learn of revocations. | **Changed in part.** `context refresh` stores them, and clients enforce them. Sending them with each location was rejected: a revoked server that is dialed first would omit them, and they would add to every client's failover. An operator still has to refresh each context. |
| A flipped bit in the last second of log looks like a torn tail. | Kept. A restarted disk never counts alone, so a record is lost only if every synchronous copy is hit, which with `sync_standbys = 0` is one. Telling the two apart needs a second write in each commit, or a new batch format. |
| A firewall that rejects causes a failover. | Kept. A majority of witnesses then cannot reach the primary, and dropping has the same result two seconds later. No record is lost. Ignoring refusals would add `failure_timeout` to every crash. |

## Known and not fixed

- Readers that take no data kept their share of the read budget for 10 s. [Leases](stalled-readers.md) have since fixed that.
- A session that opens just as the term changes can miss that announcement, and then learns of it from its next refusal.
- An `install` that is interrupted while it copies a first witness's data is not repeated in full. That witness joins as one with an empty disk.

## Second reading: everything after 9b176d4

This covers the event loops, Release and the checkpoint replay, read leases, the PostgreSQL read-ahead and huge-page staging. It found
no path that loses a saved record or gives a wrong answer. No speed was measured.

| Fault | Fix | Test that failed before it |
|---|---|---|
| Links became polled sockets, and so got the 2 MiB output bound that was meant for what crypto/tls writes from `Read`. The answer to a repair request is one frame with a whole batch, sent with `TrySend`. For a larger batch it closed the link at every retry until the link's sender happened to take the frame: 26 s in one run. | The bound counts only what the caller did not ask to send. | `TestTrySendTakesTheLargestFrame`, `TestBatchLargerThanTheOutputBoundOfALinkIsRepaired` |
| During a slow flush, the tick goroutine visited the connections itself. A visit that waited, for the submission queue or for `truncation`, then stopped all ticks and all further polls. | It only starts goroutines. | `TestVisitThatWaitsDuringAHungFlushStopsNoTick` |
| The goroutine that submits stays until the queue is empty, which under load has no bound. One that had waited for admission did so with its session locked, and a Release did so in the middle of a round. | Both submit last, with no lock. | `TestAdmittedSessionIsReadWhileItsGoroutineSubmits`, for the first |
| After a full disk, an event loop slept for 100 ms, and its connections were read only at ticks. | Only `runFlushes` sleeps. | None: only latency differs. `TestAppendToAFullDiskIsSavedOnceThereIsSpace` covers the path. |

The loops had no tests of their own. Those in `round_test.go` and `loop_test.go` were checked against three mutations: concurrent
visits, no limit on a visit, and no pause of a link. The first starvation test passed without the limit, because a short TLS read ends
a visit anyway. It now reads below TLS.

These were read with no fault found. The epoll row was checked against `ep_modify` and `ep_poll_callback` in Linux's `fs/eventpoll.c`,
the `madvise` row against its manual page, and the loops' waits against `retake` in Go 1.26's scheduler. The other rows rest on this project's code.

| Code | What it relies on |
|---|---|
| Nested epoll | Modifying the outer entry tests readiness again, so an event just before a wait is not lost. A stale event for a reused descriptor causes one empty visit. |
| `deferFlush` | The request is made after the state machine has changed, and the loop reads its state after the round, so one of the two sees the other. |
| Submission order | Pushes of one session are serialized by its lock. Only the holder of `submitting` takes the queue, and it looks again after it unlocks. |
| Release | A producer counts every transmission without a result, on abandoned connections too, and releases only at zero. A successor that keeps released entries can only expire others sooner, which gives an unknown outcome and no duplicate. |
| Shared view | A read starts from a view taken after its barrier. The tail holds saved log only, and a discarded log changes the generation. |
| Read-ahead | It hands over only complete segments, after a sync. Every failure falls back to the log, which alone reports the end. Both ends check the peer's UID. |
| `madvise` | `MADV_DONTNEED` is applied once, to an aligned part of a new, zeroed allocation without pointers, so the content does not change. |

`duplicates` reports only import lists among the identical lines added, and `deadcode` reports nothing that neither module calls.

A session that was refused its slot as invalidated made the next session drop the slot of that name, even on another host of the
connection string. It is now dropped only at the same address; no test has two such servers.

Not fixed:

- An Attach waits for `truncation` on the link loop, so a reader's disk read can delay that node's other links for as long.
