# Why does a cluster collapse when thousands of logs wake at once?

> **Partly replaced.** [control-plane-throughput](control-plane-throughput.md) removed the limits of the witnesses' leader that are under "Left".

## The problem

After a restart of every process, 3,000 logs on twelve nodes were not writable within three minutes on 32 idle cores, while 500 took 5 s.
[Queued ticks](bugs/bug-ticks-pile-up.md) were one cause. With that fixed, profiles of four nodes with 3,000 logs showed further work that grew with its own delay.

| Cause | Evidence | Change |
|---|---|---|
| Up to 1,024 rounds repeated their probes and vote requests every 50 to 250 ms. Late answers made the other witnesses probe too. | The leader used 0.8 cores, two fifths of it to parse JSON, and appointed 170 primaries a second. | 64 rounds repeat in a tick, ordered by their silence divided by their age, so a new round goes first. One whose appointment is queued does not repeat. |
| Each primary repeated its proposal every 50 ms, to every witness, which forwarded it. | By reading: 1,000 proposals are 60,000 changes a second. | A host repeats 16 in 50 ms, in turn. A first proposal is never delayed. |
| A blocked or new primary ticked every 10 ms, and every round of the committer visited it. | Ticks and output were two thirds of the committer. | Once a host has over 64 busy primaries for which no request waits, they tick every 60 ms, as idle ones do. That is below the 100 ms that count as a pause. |
| A connection's sender took one frame for each round of the committer, and a round's length grows with the logs. | With every link attached, proposals came at 60 a second, and the reason was "its replacement is catching up". The cause was found by reading. | Up to 256 small frames share a turn, for up to 5 ms. |

No bound applies to a host with one log, and each change only delays or omits a repetition, a tick or a frame.

## Gains

Seconds from the start of all processes until `log list` shows 3,001 writable logs, on `dev up --topology small --direct-local`. Each row adds to the one above.
The cores were shared, at load averages of 70 to 190, and each figure is one run, so small differences mean nothing. The disk's flush latency was not measured.

| Change | Seven cores | Three cores |
|---|---|---|
| Before | 32 | 1,856 logs after 130 |
| Bounded rounds | 28.5; the appointments took 10 instead of 16 | |
| Bounded proposals | 27.7 | |
| Slower ticks of blocked primaries | 20.4 | 91 |
| Shared turns, and slower ticks of primaries without writes too | | 69 and 78 |

With all changes, the topology `estate` (17 processes) recovered 3,000 logs in 96 s on the seven cores, at a load average of 150. It was not measured there before, nor on idle cores since.
On four of those cores, one `log create` of 3,000 logs ended after 2,000, because no majority of the witnesses answered. Its repetition on seven finished in 10 s.

## What failed

- **One system call for the small frames of a whole round** gained nothing: 20.6 s against 20.4 on seven cores, and 1,438 logs against 1,905 after 61 s on three. It was removed.
- **Sending a backlog of repeated proposals to one witness**, with a cheaper sort of the waiting logs, gained nothing on `estate`: 104 s against 96. It was removed.
  With that build, all logs were writable 14 s after one node was killed, about a minute after the cold start had ended and beside two test runs.
- The first guess was the nodes' ticks. The witnesses' leader saturated first.

## Left

- On `estate` the leader is still the limit. It commits about 150 appointments in 2 to 3 s, presumably because Raft's answers queue behind other messages.
  Of its time, 27% parses JSON, 12% handles the suspicions that each witness repeats for each host in each tick, and 13% sorts the waiting logs.
  `maxEntriesInFlight` bounds each of those commits.
- One tick still visits every due replica, and two thirds of it is `maintainHistory`. On three cores a node once answered no probe for 2 s.
  In that run a primary's dial also found its shared connection silent for 1 s, and closed all 590 of its links.
- A standby that attaches late is replaced by a remote one, and returns later. That added a tenth to two fifths to the proposals.
- The scrub rewrites each log's state file at every start, which is a quarter of a node's time in its first ten seconds.
- A witness needs about 2 s of the start to restore its state and join.
