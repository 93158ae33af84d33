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

- Readers that take no data keep their share of the read budget for 10 s. 256 of them, or a few at the largest records, delay all other
  readers of that node for so long. Writes are not affected. Cutting them off sooner would also cut off readers that share a slow link.
- A session that opens just as the term changes can miss that announcement, and then learns of it from its next refusal.
- An `install` that is interrupted while it copies a first witness's data is not repeated in full. That witness joins as one with an empty disk.
