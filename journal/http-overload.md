# HTTP under overload

## Problem

8,000 HTTP writers on a primary that is cut to one core after it starts caused a failover at c337096ee795, in 2 of 4 runs. Every
connection has goroutines, the Go scheduler has no priorities, and a probe waits behind all of them.

## Method

A small development cluster; `taskset -a` moves the primary to one core, and 8,000 connections open at once and append 1 KiB in a closed
loop for 15 or 20 s. Another connection, with a witness's certificate, times a trivial request every 50 ms as a stand-in for a probe.
The 32-core machine had a load average of 45 to 135 from other work, which shared that core, so only large differences count. The disk's flush
latency was not measured.

## Options

A semaphore around each request would have to be released in every wait: for the socket, the commit, or new records. So a goroutine instead
takes a slot, calls `runtime.Gosched`, and frees the slot, after each read and before each write.

| Variant | Probe p90, ms | Longest probe, ms | Appends/s on all cores, 1,000 writers |
|---|---|---|---|
| No limit | 213, 262, 238 | 647, 1200, 908 | 52,000 to 89,000 |
| 16 slots | 130, 94, 130 | 542, 1379, 851 | 45,000 to 62,000 |
| 2 slots, handshakes too | 29, 29 | 280, 241 | 24,000 |
| Slots follow the delay | 158, 158 | 1021, 1340 | |
| **Slots follow the delay, handshakes too** | 101, 110, 110, 109, 110 | 628, 633, 1116, 345, 702 | 42,000 to 72,000, beside 58,000 to 82,000 without a limit |
| c337096ee795 | 222, 248, 184 | 2273, 852, 642 | |

The chosen variant had no failover in five runs. Two slots answer probes soonest, but cost a healthy machine two thirds of its throughput,
and handshakes that waited for their turn while they held a handshake slot timed out. They now wait before they take one.

**A wrong guess:** that letting Go lower `GOMAXPROCS` to 1 would cure it. It was far worse, with 10 to 30 appends a second and a failover,
probably because an event loop that blocks in `epoll_pwait` keeps the only processor until the runtime takes it back. Lowering it to 7 changed little.

**What remains** is the garbage collector. On one core a cycle over 16,000 stacks takes 500 to 650 ms, about the longest probe, and
it grows with the number of connections. `go test ./test/httpapi -run DelayNoProbe -v -http-writers 8000` shows it, with the primary alone on one core:

| Setting | Longest probe, ms |
|---|---|
| Default | 1168, 415 |
| `GOGC=off` | 61 |
| `GOGC=200` | 123, 213 |
| `GODEBUG=gcshrinkstackoff=1` | 305, 1017 |

So the collector is the cause. `GOGC=200` helps, but lets the heap grow to three times its live size instead of 1.4, and a cycle still grows with the connections.
Removing the cause takes HTTP without goroutines for each connection, or probes that another process answers.

## Slow uploads

A body reserves its memory before it is read, and all bodies up to 1 MiB shared one budget in order of arrival. So 24 slow uploads of
1 MiB made a 100-byte append wait 2 s. Reserving as bytes arrive can deadlock, with every upload partly received, and evicting slow uploads lets
none finish. There are now four size classes, and a body waits only within its own. An upload must move 16 KiB in 10 s, where it had to average 1 MiB/s.

With bodies of 128 KiB, of which 96 fit, 960 writers saved 1,340 to 1,490 a second after their handshakes, and 96 saved 1,490 to 2,210. Nothing was refused.
