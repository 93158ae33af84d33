# How 3,000 clients follow a failover

## Problem

The budgets are 400 ms for a killed primary, `failure_timeout` + 300 ms for a frozen one and 100 ms for a switchover, with
the clients' TLS handshakes included. One handshake cost the client 0.55 ms of CPU in a profile, and costs the server more
([tls.md](tls.md)). A frozen primary sends nothing, and looks exactly like a slow disk.

## Options

1. **Time out and reconnect.** Not built. A short timeout turns a disk hiccup into 3,000 handshakes and resends, and a long one
   misses the budget.
2. **Watch on suspicion.** After a stall of 1/4 to 3/4 of `failure_timeout`, at random, open a second connection to the
   successor and wait there for the next term. The first connection stays, so a hiccup costs no resend. Before a switchover,
   connect to the announced target. This was the first version.
3. **Keep a spare.** As 2, but the second connection is opened ahead of time and stays idle.

Worst pause in ms of `epochlog bench --rate 40000 --connections 3000 --size 100`, in alternating runs. The machine's load
average was 60 to 320 and the data was in memory, so only the comparison counts. No append failed or
mismatched in any run.

| Event | Watch on suspicion | With a spare |
|---|---|---|
| Switchover | 441, 572 | 114, 297 |
| Primary killed | 807, 958 | 391, 495 |
| Primary frozen | 2,602, 2,459 | 2,343, 2,606 |

The spare is the default. It costs a descriptor and an idle session on the successor, which must be able to hold them as
primary anyway. To bound the descriptors, only 4,096 clones of one client get one; the rest use option 2. It is opened 1 to
6 s after first use, so short programs never pay for it. It makes no visible difference for a frozen primary, where the
stall leaves time to connect.

## The backlog after a freeze

During a two-second freeze at 40,000 records/s, each client kept sending small requests, and resent them all to the
successor. The last client's oldest record waited behind everybody else's backlog. Now, after 100 ms of silence with two
requests in flight, new appends gather in one request, which is sent after the first result.

With 1 KiB records, in memory and at a load average of 60 to 70, the worst pause was 2,573, 2,692, 2,699 and 2,910 ms before,
and 2,317, 2,394, 2,520 and 2,951 ms after.

## Wrong guesses and bugs

- I expected connecting ahead of a switchover to be free. The timeline showed the opposite: 3,000 handshakes in half a second
  delayed ordinary appends by 100 to 570 ms, usually more than the hand-over itself.
- A client that heard of the new term from a clone or the old primary dialed yet another watcher, although its connection to
  the appointee was about to answer. It now waits for that answer. In that noise, the change alone showed no gain in time.
- Each call restarted the stall clock. A caller whose timeouts were shorter than the stall threshold therefore never noticed
  a frozen primary. Found by reading and confirmed by a test that hung; now only a resolved request resets the clock.

## Bounding the connections

The fault harness ran out of 20,000 descriptors with 3,000 clones ([separate-machines](separate-machines.md)). A search passes over a silent
node without closing that link, widens to three watchers, and leaves its links open for a minute.

A fixed limit for each client would have to be 2 to help, and a lone client could then not search past a silent successor. So each client has
two links of its own, and all clones share 6,144 more. What one finds through them, the others read from the shared view; at its limit, a client
closes a link to a less likely successor to dial a more likely one. Two details came from looking for ways to get stuck:

- If every shared link were a client's third, none could reach a fourth node. Each further link has a reserved share.
- Idle clients would keep the shared links for a minute. When over half are in use, they keep them for a second.

The first limit, 4,096, made 500 to 950 clones reconnect after each of a series of switchovers, because 3,000 third links were over half of it.

With all three nodes of the commit set frozen for 12 s, `bench --connections 3000` peaked at 17,878 descriptors before and 11,963 after, and its
worst pause was 12.67 and 12.48 s (one run each).

## The switchover's tail

At a switchover, each held `Locate` had a goroutine that took the new primary's mutex and encoded the location, which the node had just sent
unasked. Every standby sent it too, and the client process decoded each copy. Now a held `Locate` is a timer that the announcement
cancels, only the old and new primary announce unasked, and clones decode a repeated frame once. These were changed together, and not
measured apart. A client also ignores a location that is older than one from the same node, which used to cost it the active link.

A timeline of the clients then showed all 3,000 on the new primary within 11 to 22 ms, and the primary attached to its standbys after 11 and 24 ms in two samples. One trial
of eight still took 128 ms, in which 2,900 clients had no spare yet and connected within 500 ms. They now spread over 800 ms.

The successor's replay of the producer table was meant to be current, but a standby ticks every 60 ms even under load, so it replayed 17 MB/s. It now
ticks every 10 ms while it is behind, if a switchover is announced or the log has stopped. Doing so always would hold a synchronous standby's mutex more often.

## The frozen primary's margin

A witness added up the gaps between its ticks. Forty of them come to just under 2 s about half of the time, so the verdict waited for a 41st. It is now
reached at the timeout itself. In one traced failover, the rest was 60 ms from the first verdict to the appointment, 82 ms to bring a remote
stand-in into the commit set (42 of them to connect), and 25 ms to the first result. Connecting the successor to the standbys in advance was not tried.

`epochlog faults recovery --events EVENT` on 24 cores, alternating with `9b176d4` in three rounds; a 64 KiB flush took 0.24 to 0.38 ms. The first two
rounds ran `f44b8d6`, and the third `2504ff5`, which adds the faster replay. That change shows no gain beyond the noise. Times to the next saved append, in ms:

| Event | Build | Worst of each round | Median of all | Over the target |
|---|---|---|---|---|
| Switchover, 10 trials a round | before | 228, 90, 157 | 80 | 8 of 30 |
| | after | 62, 54, 41 | 31 | 0 of 30 |
| Primary frozen, 7 trials a round | before | 2,232, 2,450, 2,267 | 2,229 | 1 of 21 |
| | after | 2,197, 2,213, 2,201 | 2,174 | 0 of 21 |

The longest wait of any append after a freeze, which includes the backlog, went from 2,317 / 2,597 ms (median / worst) to 2,252 / 2,339.

## Following the members

At `9caaa5da337e` a node announced only a new term, successor or switchover target. A client that connected before three standbys were added failed for good once the
nodes that it knew were gone, although the cluster took writes. `f1eeed4` had hidden that in the simulator, by giving such a client a new context.

| Option | Result |
|---|---|
| Clients poll | An idle client would need a timer, and 30,000 of them would cost more than one announcement a week. |
| Announce to all sessions at once, as for a new term | Thousands of writes on the pollers, during exactly the changes whose latency is the headline figure. Not measured. |
| **Announce new processes to four sessions a millisecond** | Chosen. A removal needs no announcement: a dead candidate costs only a dial. |
| Put the epoch in every result and read message | It changes the binary frames of protocol version 2. |

Announcements need a connection, and an idle client used to lose its only one at the first failover. Now one session of a client and its clones reconnects when the last link breaks.

A client that was cut off meanwhile asks the witnesses, one at a time. It does so when every known node has failed, or after twice `failure_timeout`, and not sooner:
thousands of handshakes would otherwise reach the witnesses in the middle of each failover. A reader's search used to be a clone that lived for 500 ms, which never got past one silent node.
