# Where a change of primary spends its time

## Problem

At 40,000 records/s from 3,000 connections, a switchover had gone from 25 / 44 ms (median / worst) in `c337096ee795` to 84 / 103. A killed
primary cost 216 / 232 ms against a target of 100, and a frozen one `failure_timeout` + 203 against + 100.

## Method

A temporary build logged each proposal, each slow event and disk request, and the moment at which the 1st, 1,500th and 2,900th client passed each step.
The machine was overloaded (load average 38 to 130 on 32 cores), so the timelines show the order and the proportions of the steps.

## The switchover

Milliseconds after the successor learned of its term, in three trials before and the two least disturbed trials after the first change:

| Step | Before | After |
|---|---|---|
| It accepts writes | 2, 6, 13 | 9, 17 |
| It has sent its location to 1,500 sessions | 7, 30, 41 | 5, 10 |
| 1,500 clients have moved | 52, 96, not recorded | 15, 25 |

The cause was the [elastic pollers](pollers.md), at both ends. The successor's 3,000 idle sessions were on one poller, and their announcements were one
round, so the load was measured only after it. The client's pollers were sized for the steady load, and grew by half every 8 ms.

| Option | Verdict |
|---|---|
| Use every poller as soon as one has a backlog | Not built. Writers in a closed loop always have one, so it would undo what the pollers gain. |
| Spread the sockets ahead of time | Kept. A node uses all pollers unless it is a primary without a pending switchover, and a client while it waits for a term. |

Wrong guesses: the replay of the deduplication table, the checksum comparison and the log's classification delayed nothing beyond the acceptance of writes above.
Storing the epoch took up to 56 ms on the busy disk, and the first flush waits for it. It stays, because `--trust-disks` relies on that order.

A client also opened its spare connection 1 to 6 s after it moved, so a second change within that time met a third of them without one. That is now 1 to 3 s.

## A killed primary

Milliseconds for each step, one trial each. The commit set needs a remote standby, 10 ms away, and so does each majority of the witnesses.

| Step | Before | After | Change |
|---|---|---|---|
| The kernel frees 300 MiB and closes the first socket | 52 | 60 | |
| The third witness has two refusals | 28 | 17 | Its second dial does not wait for the first. |
| Its vote arrives, and the failover is committed | 19 | 18 | |
| The remote standby attaches, and stores the start marker | 25 | 27 | |
| The commit set is committed | 13 | 21 | See below. |
| 1,500 clients have a result | 83 | 10 | The pollers, the earlier spare, and appends that are replicated during the previous step. |

Sequencing the backlog in the event that made the proposal kept the proposal from leaving for 7 ms. It now runs in the next event, which was not timed alone.
It is limited to the first 200 ms of a failover's term. Later, or in any other block, an append is still refused without being stored.

Five round trips and a half remain, 55 ms, beside the kernel's share. Two ways to shorten them were left:

- **Huge pages for the heap.** With `MADV_HUGEPAGE` on its first 512 MiB, the first socket closed after 13 to 59 ms (median 30, ten trials) instead of 38 to 89 (median 61, five trials).
  Not kept: with the kernel's default `defrag` setting, a page fault in such a range compacts memory, which would put stalls into the write path.
  A machine whose transparent huge pages are `always` on should have that gain already.
- **Sending log with the Attach.** It would save one round trip, but the primary does not yet know where the standby's log ends.

## A frozen primary

Silence counts from the first unanswered probe, since counting from the last reply would depose a primary that paused for less than the timeout. With a probe
every 50 ms, the verdict came up to 50 ms late. A primary whose saved offset is rising is now probed every 25 ms, and an idle one as before.

In three traced trials, the failover was committed after 2,030 to 2,037 ms. The new primary then spent about 75 ms in three events while the clients resent their
backlog, and the remote standby's answer to its Attach waited behind them. It was copying each deferred append into fresh memory, so it now keeps the session's buffer.
The commit set was then proposed 25 to 41 ms after the appointment instead of 89 to 116 (three trials each, load average 60 to 75).

## Result

`epochlog faults recovery` at `f1eeed4`, on 32 quiet cores with a flush of 0.15 to 0.26 ms, in three rounds that alternated with `c337096ee795`. The changes were
measured together there, and that commit precedes the kept buffer. Median / worst in ms:

| Event | Trials | `e17d466`, earlier | `f1eeed4` | Worst of each round |
|---|---|---|---|---|
| Switchover | 18 | 84 / 103 | 30 / 80 | 80, 43, 42; for `c337096ee795` 160, 34, 46, with a median of 31 |
| Primary killed | 12 | 216 / 232 | 139 / 150 | 150, 150, 145 |
| Primary frozen | 9 | 2,203 / 2,271 | 2,161 / 2,206 | 2,206, 2,159, 2,191 |
| The same with the backlog | 9 | 2,267 / 2,328 | 2,230 / 2,366 | 2,366, 2,230, 2,251 |
| Synchronous standby frozen, local spare | 6 | 58 / 73 | 52 / 58 | 58, 54, 52 |

No change was aimed at the last row, and six trials do not show that its worst case has gone.

## Found on the way

The new timing made seed 2756 of the simulator fail. Four broken connections had doubled the timeout of a node's only source of history, and its retry delay
after one timeout, to a minute in all. Both now double only with timeouts.

## Twenty trials each

`epochlog faults recovery` at `1c0583a`, on 32 cores with a flush of 0.13 ms. The last column is how long the guest's CPUs waited for the host's. The release did not run beside it.

| Event | To the next saved append, ms | CPU wait |
|---|---|---|
| Primary killed | 118 118 100 103 122 110 106 121 103 103 102 114 127 117 118 115 106 111 105 198 | 4% |
| The same with a local spare | 98 186 130 125 112 133 171 131 167 114 126 255 160 121 236 164 154 145 145 148 | 2% |
| Switchover | 53 65 38 60 48 41 46 48 52 60 58 46 39 36 43 37 29 19 29 23 | 15% |
| Primary frozen, local spare, beyond 2,000 | 164 208 149 131 139 137 137 115 105 128 135 136 131 98 126 105 141 122 122 113 | 0 |
| Synchronous standby frozen, local spare | 40 40 43 45 44 43 44 41 43 44 40 42 47 43 43 42 41 47 42 40 | 0 |

A local spare should make a kill cheaper, and did so only in the first trial. Those trials follow each other every 2.5 s, and a client opens its spare connection up to 3 s after it has moved. That is the likely cause, and was not traced.

On separate machines at `bbcc702` (8,000 records/s from 300 connections), one kill that cost 92 ms split as follows, by clocks that may differ by tens of ms: 46 until the successor led, 15 until it proposed its commit set, and 19 until that was committed.
So two epochs, each with a round trip to the remote witnesses, remain on the path. Naming the new commit set in the failover's own epoch would save one, and was not built.
