# Host and replica: a state machine without I/O, and who runs it

> **Partly replaced.** One committer now runs every replica ([commit-path](commit-path.md)), instead of whichever goroutine queued an event.

This replaces the design of [event-loops](event-loops.md). [pollers](pollers.md) has the measurements of the write path.

## Problem

At `c337096ee795` the state machine called the log under one mutex, and acted through callbacks. The code around it had become a
scheduler: a spin mutex, a read-write lock against truncation, a lock-free submission queue, two event loops that flushed
in line, a tick that polled for a loop stuck in a flush, and a nested epoll instance. The simulator saw none of it.

It was also wrong. Repair, truncation and the replay of the deduplication table waited for the disk under the mutex, so beside a
hung flush the node answered no probe. The configuration was stored once a second, so a killed node went back to an earlier epoch.

## What the replica holds

| Option | Verdict |
|---|---|
| The replica keeps its own model of the log: ends, terms, segments, damage and free space | Not built. All of that exists in `wal`, and would have to be kept equal to it. |
| The replica calls an interface with the log's in-memory methods, as raft calls its `Storage` | Kept. The compiler now refuses a call that waits for a disk. Those methods take the log's leaf mutex, which is never held during I/O, so "no lock" is true only of locks that can wait for long. |

The interface paid for itself within the hour: a change that classified a log by reading its first record no longer compiled, and became a disk request.

A disk request is a pair of closures: one for the host to run with the disk, and one that continues the state machine. A struct with
a field for each argument and a switch at both ends would have put the steps of one decision, such as a truncation, into three places.

A link has one frame at a time, which names its log instead of holding it. That makes the single writer a property of the state machine, and is its flow control.

## What became asynchronous

- **Truncation.** An Attach waits for its discard, and is then handled again from the start, so a term that changes meanwhile needs no special
  case. An appointment waits too, and the node reports the shorter log from the moment that it asks for it.
- **No lock against truncation.** A sender checks after reading that its link is still open, and a reader that the view's generation is
  unchanged. The host closes links and publishes the view before it starts the request.
- **Replay.** It runs outside the owner, so its limits for each tick and its urgent mode were deleted.
- **The epoch.** Storing it before adopting it would keep a primary with a hung disk from learning that it was deposed, and one with a full disk from
  learning of the removal that frees it. So it is adopted at once, later flushes wait for it, and `status` shows the stored one. The new check
  failed at seed 138 of the first run: a process was killed between the rename and the directory's sync, its successor reported that epoch, and a power cut undid it. A start now syncs the directory.

## Who owns a replica

The plan was a few owner goroutines. Waking one costs 50 to 190 µs on these machines, and an append would cross to the owner and back
three times: as a request, as a flush and as an acknowledgement. So ownership moves instead. Whoever queues an event for an idle replica runs it,
and everyone else leaves the event and goes on. Unlike a mutex, nobody waits; unlike a fixed goroutine, nobody is woken; and an idle replica
has no goroutine. An owner stops taking events after 50 µs, so that a poller returns to its sockets.

## Admission

One first-in, first-out semaphore covered an append from its first byte to its result, so 100 B appends waited 6 s behind 64 writers of 16 MiB.

- Two semaphores, for small and for large appends, would move that cliff to the size between them. Not built.
- Self-clocked fair queueing fails on paper: when one large append is admitted, the clock jumps to its tag, and the other 63 are all ahead of the next small one.
- Kept: finish tags on a clock that advances by each waiter's share, at half speed, and the rule that an append must leave as much free as it takes. Uploads have a budget of their own, so a slow one holds nothing that a complete append needs.
