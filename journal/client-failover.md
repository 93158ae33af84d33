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
