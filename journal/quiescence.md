# What does an idle log cost, and how does it stay fresh without messages?

## The problem

Each link had a heartbeat every 50 ms, and each replica a tick every 60 or 200 ms that ran the whole retention plan. With 1,000 idle logs on four nodes
(`dev up --topology small`), a node took 0.37 to 0.73 cores. 3,000 saturated four cores, and `log create` timed out. The profile of a node that led a third of them:

| Cost | Share of its CPU time |
|---|---|
| Taking each event's output: frames, their system calls, the read view | 37% |
| Ticks, two thirds of it retention | 32% |
| Reading heartbeats and acknowledgements | 18% |

Its heap had 62 MB of cache, one 64 KiB chunk for each log, and 40 MB for the queues of failed archive reads, although no log had an archive.

## The design

`go doc ./internal/node/quiescence` has the rules, and [the architecture](../docs/internals/heuristics.md#idle-logs) what wakes a log.

**The heartbeat carries the starts and ends itself.** The first plan was to end quiescence with a frame of the link, and to keep the heartbeat behind
it in the connection's queue. That is only as right as every later change to that queue, which already lets frames overtake, and the simulator has no such queue to test.
With the changes inside the heartbeat, no order matters. The simulator gives the heartbeats a socket of their own, so it reorders far more than a connection can.

**A log is quiescent on all its links or none.** The lag of one standby depends on the whole wait set, which is on other connections. With single links,
a heartbeat would have to visit each log to learn which of them count. Now each connection counts the connections that its logs depend on, and a heartbeat
takes the minimum over those. The price: a silent member of one log's wait set adds up to 450 ms to the lag of other logs, until its own are woken.
A disconnected standby does not keep a log awake, or one dead node would cost the others as much as before.

**Silent links and stopped ticks are separate steps.** A tick of a quiescent replica copies the shared heartbeat into the fields that an Ack would have set,
and then runs the unchanged code. Whatever it sends wakes the log. So a mistake in "nothing is pending" can delay work, but cannot make an answer wrong.
Safety needs three hooks: closing a link, raising the saved position, and changing the wait set.

**Readers hold the period.** A view that is published once must still get fresher. Waking the log for a reader would keep every log with a consumer awake.
So the view points to the period, and reads the connection's time first and the period's end second.

**Storage is polled.** Readers and the scrub mark damage on their own goroutines, and free space belongs to the host. One poll costs about 4 µs of cache misses.
128 for each heartbeat were a sixth of an idle node's time, so it is 32.

**Ages are stored ever more rarely.** Each replica stored its ages once a minute. A log that does not grow now stores them only while a window has yet to pass it,
after a thirty-second of its age, which is the precision of the index.

## Gains

Each node has a replica of every log. All seven processes shared three cores of a machine with a load average of 70 to 270, so the figures are noisy.
Each is the range over the four nodes in one run, and was taken 15 to 45 s after the creation, before the first scrub pass had ended.

| Change | Logs | Cores for a node | Resident memory |
|---|---|---|---|
| Before | 1,000 | 0.37–0.73 | 200 MB |
| Quiescent links, no cache and no queue; ticks every 200 ms | 1,000 | 0.15–0.36 | 90–105 MB |
| And no ticks, in two runs | 1,000 | 0.07–0.09, and 0.09–0.13 | 155–225 MB: without garbage, no collection had freed the buffers yet |
| The same | 3,000 | 0.11–0.15 | 160–210 MB |
| And a quiescent replica starts no busy-polling | 3,000 | 0.10–0.12 | 160–220 MB |

**The target of 0.05 cores is missed.** At 3,000 logs, before the last change, the replicas' events were a tenth of the profile. The rest was
busy-polling (24%), polling the sockets (14%), the collector (13%) and `Store.Maintain` (11%). The heap was 41 KB for each replica, and a log's directory 28 KiB.

## Wrong guesses

- The first scenario for a deposed primary passed with the ends left out of the heartbeat: a writer reached that primary and woke it. It now cuts the clients off too.
- A start's stamp was the time of its event. An earlier heartbeat can have a later one, because the committer reads its clock once for many events,
  and its echo would have confirmed the term. Stamps now ascend for each host.
- The gap since a replica's last tick counts as a pause of its process, which forgives a silent standby. Every wake would have done that, so the host measures pauses.

## Left

- **Creating 3,000 logs at once still overloads three cores for good**, while twelve batches of 250 take 41 to 49 s. A primary that refuses writes ticks
  every 10 ms, those ticks were two thirds of the profile, and the nodes then answer no probe in time. A budget for ticks is no safe cure by itself:
  a gap of 100 ms counts as a pause of the process, and would forgive a frozen standby. [Cold start](cold-start.md) continues from here.
- A log with an archive ticks once a second, because its worker polls for its turn. It also keeps the 32 KiB queue.
- While a node is down, each primary with a replica there dials it by itself, and ticks every 200 ms.
- A linearizable query wakes all links for 250 ms. One shared heartbeat could answer it.
- `Store.Maintain` and the scrub still visit every log once a second.
