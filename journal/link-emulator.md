# Links and processes on one machine

## Problem

Tests and benchmarks need three sites with delay, and partitions, on loopback and without root.
`tc netem` needs root. The emulator carries six streams of 40 MB/s in the demo, so its cost and its
timing end up in the figures.

## Decision

A TCP relay in the supervisor, with a port for each source process so that it knows both ends of a
connection. Each direction has a reader that stamps what it reads with an arrival time, a queue of
256 segments, and a writer that sleeps until that time.

Considered and not built:

- **Delay inside the nodes' transport.** It saves two hops, but puts test code in the write path, and a
  frozen node would freeze its own links.
- **`splice` through a pipe.** It saves the copies, but the pipe is then the delay queue, and an
  unprivileged pipe holds 1 MiB by default: 50 MB/s at 20 ms.
- **Go's timers.** They wait in `epoll_wait`, whose timeout is in milliseconds. The relay sleeps on a
  `timerfd` instead. The two were not measured against each other.

`go test -bench . ./internal/linkemulator`, two runs, 32 vCPUs:

| Case | Result |
|---|---|
| Round trip over an ideal link | 36 and 38 µs |
| Round trip over a link of 10 ms | 10.48 and 10.52 ms |
| One stream over a link of 40 ms | 825 MB/s in both, which is the queue's 16 MiB every 20 ms |

A bandwidth limit is applied at the reader, 2 ms at a time. Stamping a full queue in advance would
have put a heartbeat seconds behind a bulk copy on the same link.

A partition holds bytes back instead of discarding them, because that is what an application sees of
TCP. It also makes the tests harder: old messages arrive after the partition ends.

## Ports

Addresses are stored in the configuration, so a stopped node must get its port back while dozens of
other clusters start on the same machine. Listening on port 0 and closing the socket loses that race,
both to other clusters and to outgoing connections. The supervisor instead binds a socket that never
listens, exclusively, and then sets `SO_REUSEADDR` on it. The node can listen there, a dial is still
refused while the node is dead, and no other supervisor can take the port. The ports come from below
the ephemeral range, which covers the time when the whole cluster is down.

## No orphans

Children have `PR_SET_PDEATHSIG`. It fires when the forking *thread* ends, so each child is started and
awaited on a locked thread. Children were first started from `/proc/PID/exe`, since `go run` deletes its
binary; `ps` then showed 14 processes named `exe`. They now start through a link named `epochlog`.

## Sizing the demo

The first probe of the disk, one writer extending a file, measured 196 MiB/s and scaled the demo down
to 35% on a machine that carries the full load. Nine writers that overwrite their files, as nine logs
with recycled segments do, measured 3.1 GiB/s. That overstates what the disk sustains, so the demo calls
it a burst; its job is to recognize a slow disk.

At 3,400 records/s for each core, the demo on 2 cores passed but used 82% of them, with a p50 of 13 ms.
It now offers 2,500 for each core.
