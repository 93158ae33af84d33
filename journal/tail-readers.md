# A thousand readers that follow one node

## Problem

A saved record should be readable on a standby with 1,000 readers within the link's delay plus 20 ms. The p99 was 32 to 49 ms
([scale.md](scale.md)). All readers woke together, and each took the state machine's mutex three times for a message, and the log's three
more. Spinning on the first was 38% of the profile. On a primary, appends need both.

## Design

One goroutine publishes a view and wakes the readers. It also extends a copy of the saved tail, of at most 2 MiB, from which they copy their
messages under a read lock that no append takes. A reader behind that copy reads the log as before.

- A view that is over 10 ms old is replaced by whichever reader notices. So an idle node needs no timer, and a change that wakes nobody,
  such as growing staleness, is still seen. Its age is added to the staleness, which stays an upper bound.
- A read starts from a view that is newer than its request, and all views pass through one place, so none is older than an earlier one.
- The tail belongs to one generation of the log, and is emptied when saved log is discarded.

Not built: immutable buffers behind an atomic pointer. They would make garbage at the write rate, and a stalled reader would pin them. Nor is a frame shared:
each connection encrypts its own anyway, and the copy from the tail is 4% of the profile.

## Each change

`bench tail --readers 1000` on an asynchronous standby, beside `bench --rate 1000`, with everything on 24 cores of one machine that others also used.
p50/p99 in ms. These runs had 1 s of warmup and 4 s of probes, which is too short for a p99.

| Version | Delay | Standby's cores | Readers' cores |
|---|---|---|---|
| `9b176d4` | 8.9/24.5 | 9.2 | 5.8 |
| The shared view and tail | 8.9/21.7, 9.4/43.1 | 5.5 | 7.3 |
| Deadlines moved only now and then, and the client watches a context once | 8.8/16.4, 8.5/19.6, 8.7/28.5 | 5.4 | 5.8 |
| Readers woken every 3 ms, not 5 | 5.6/29.0, 5.4/28.4, 5.4/29.5 | 6.0 | 6.4 |

A standby is fed every 5 ms, so a pause of 5 ms after each wake-up added to that wait. The p99 of 29 ms in the last row looked like a cost of the shorter pause.
With the default warmup of 2 s, the same binary gave 5.0/12.0, so it was probably the readers catching up after they connected. A per-message
allocation was removed after that.

## Result

`9b176d4` and `60b9590`, alternating, `--duration 8s --warmup 2s`. The newer commit also has the event loops. In earlier runs, a 64 KiB flush took 0.14 to 0.26 ms on such machines.

| Where | Records/s | Before | After |
|---|---|---|---|
| One machine, 24 cores | 100 | 9.0/18.8, 13.6/26.6, 9.8/22.7 | 7.8/15.4, 8.1/16.8, 8.1/13.6 |
| | 1,000 | 7.7/20.2, 8.2/21.9, 8.6/22.8 | 4.8/9.4, 4.7/9.4, 4.6/10.1 |
| Separate machines; the standby and all readers share 8 cores | 100 | 13.9/37.2, 11.9/39.7, 11.4/34.4 | 10.2/20.5, 8.5/18.8, 8.4/19.6 |
| | 1,000 | 13.1/45.0, 12.3/43.5, 12.6/43.1 | 10.2/30.1, 10.7/33.9, 9.6/25.7 |
| The whole cluster and all readers on 8 cores | 100 | 12.9/42.9, 14.8/47.0, 14.3/42.8 | 10.7/26.7, 10.8/23.0, 11.7/22.7 |
| | 1,000 | 17.5/67.8, 19.7/103.5, 18.0/67.3 | 14.7/54.0, 13.6/47.7, 13.6/47.3 |

**The target is met with 24 cores, and missed on 8** at 1,000 records/s, which is 1.1 GB/s to the readers. With 24, the standby takes 6 cores and the readers 6 more.
On the standby, 38% of that is the `write` system call, which on loopback includes the receiver's TCP, 13% is TLS, and 11% is `select`. That profile is
from the second row of the first table.
