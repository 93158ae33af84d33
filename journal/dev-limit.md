# Emulating slow disks and full interfaces

## The problem

On one healthy machine no member is slow and no interface is full, so the longest waits of a real deployment never show. The tools must work without root.

## The interface

The link emulator already limited bandwidth, but let each connection queue only 2 ms. That is a fair scheduler, which would hide exactly the fault
in question: a commit that waits behind bulk transfers. `--egress` therefore has one queue for the process, 100 ms deep, which senders keep full as TCP does.

A message that passes both an egress limit and a link limit reserves time in both at once, and waits for the later. Reserving one after the other was
rejected: a reservation in the future would block other senders on an idle link.

Loss is only a delay: a round trip, or the 200 ms timeout if the last packet of a write is lost. There is no congestion window. None of this was compared with `tbf` or `netem`.

## The disk

| Option | Why not, or why |
|---|---|
| cgroup `io.max`, `dm-delay`, FUSE | Need root or a kernel feature, and the first cannot delay a flush. |
| A file system parameter on the node's and the witness's constructors | Each later use of `vfs.OS`, such as the identity file's, would escape the limit. |
| **Replace `vfs.OS` when the process starts** | One call in the command. Every stored file is covered, and no production package changes. |

Limits arrive on the child's stdin, so nothing polls. Delays block in `nanosleep`, as real I/O blocks a thread.

## First results

`faults recovery --trials 1 --rate 5000 --connections 200`, on a busy machine with 0.32 ms flushes, before any work on slow members. Each slowdown lasts 5 s.

| Event | Longest wait | Degraded |
|---|---|---|
| none | 17 ms | 0 |
| async-slow-disk | 29 ms | 0 |
| sync-slow-disk, 100 ms | 834 ms | 5.6 s |
| sync-slow-link, 100 ms | 142 ms | 5.6 s |
| sync-lossy-link, 5% | 691 ms | 5.6 s |
| sync-flapping, 4 times | 596 ms | 4.9 s |
| interface-full, 4 of 8 copies | 3,735 ms | 5.5 s |

The longest wait cannot tell whether a slow member was replaced, which is why the time of degraded latency was added.
