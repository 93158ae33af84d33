# A primary that cannot work gives up its role

## Problem

A primary that reached the witnesses but no standby kept its role, as promise 3 requires, and refused every write. `switchover` did not help: the primary
hands over only to a standby that it sees keeping up. The advice was to restart it. A slow disk or a lossy link on the primary needed an operator too.

## Completing a switchover

| Option | Result |
|---|---|
| The primary proposes it without a check | Safe, since the successor is a process of the commit set. But a dead successor turns a partition into an outage that needs a failover. |
| The witnesses complete any request that is overdue | They would depose a primary that has a reason to wait, such as a full disk on the target, and without its consent. |
| **The primary consents, and the witnesses check the successor** (kept) | The proposal has `NeedsReport`. The leader runs a round, as for a failover, and commits it or a cancellation with the reason. |

## Whose fault is it?

Being cut off and a slow disk are plain to the primary: every acknowledgement has the standby's flush time.

Loss is not. If all its links lose packets, a bad port of its own looks the same as a bad switch. So the primary only asks, and the witnesses' leader
probes every member 40 times a second while it does. With 10% loss each way, about 15 of the primary's 80 probes in 2 s are late, and a healthy successor has none.
The successor's share must be under a tenth of the primary's, in that window and over the last 10 s.

That ratio alone was estimated to fail for 1 onset in 1,000 when all links lose alike, and failed for 1 seed of 30 at 2% loss: 8 late probes against none are weak
evidence, and each new window and successor is another comparison. So the counts must also pass a binomial test at about 2^-16. Against the successor alone
that takes 16 late probes. Against five standbys without a late probe it takes 7, so the usual handover is no slower. The backoff bounds what a wrong decision costs.

A link that is steadily slow is left alone. The primary sends every copy, so a queue on its interface may be its own load, which would move with the role.

## Backoff

Two nodes that cannot reach each other are each cut off from all standbys. No process sees both decisions, so the count is in the configuration. The delay
runs from when the primary first saw that count, so no clocks are compared.

## Numbers

From the fault until a write is saved by the successor, in the simulator, 8 seeds each:

| Fault | Time |
|---|---|
| Cut off | 2.7 to 2.9 s |
| Flushes of 300 ms | 2.6 to 3.3 s |
| Loss of 10% | 2.3 to 3.7 s |

Real processes behind the link emulator handed over within 3 s of the slow disk, and within 5 s of the loss, in one run each.

No primary asked in 30 simulated minutes of a healthy cluster, nor with the same slow disk, loss, jitter or narrow link on every node:
`go test ./test/sim -run SlowAlikeMakeNo -even-load-duration 30m`. The suite runs 30 s of each.

## Wrong guesses

- The leader first timed only the primary and the named successor. Under loss the primary swaps its standbys, so the successor changed and the 2 s began again: 5.3 s. It now times all members.
  The swaps can also leave only remote standbys, so the successor may be an asynchronous one of the primary's site.
- Four slow flushes and the second of notice for clients took 5.1 s with two logs on the disk. Three flushes still exclude a single spike, and clients whose writes already wait gain nothing from the notice.

## The backoff of a rejoin

A standby that keeps losing its hold waits for up to an hour before it joins again, so that the others can release log. While writes wait for a standby
no log is written, so its hold costs nothing, and the primary now tests its link after a second.
