# Queued ticks made each round of a busy node longer than the last

The pause after slow ticks, and its test, were replaced by [a budget in each round](../estate-throughput.md).

**Found by.** An independent model tester, creating 2,800 logs beside 600, with five nodes and three witnesses on three busy cores.

**Symptom.** The three nodes with those replicas stopped answering probes in time and lost their links. No named log took a write in the five minutes until they were stopped,
and none of the 1,321 logs of a node that was then killed failed over. Three quarters of a node's time went to `tickReplicas`.

**Cause.** While a round runs, the timer expires every 10 ms, to replace a committer that is blocked, and each expiry queued another tick. The ticks of one round share
their time, and a replica that is due within half an interval counts as due, so in half of the rounds each of them scanned the busy replicas again.
Once a scan takes over 10 ms, such a round queues more ticks than it ran.

**Fix.** At most one tick is queued, and a further expiry only wakes the committer. On the same data and cores, with less other load, all logs were writable 75 s after a cold start,
and 25 s after the same kill (one run).

**Slow ticks.** With the primaries on two nodes, one tick still followed the other at once, and a cold start had made 1,478 of the 3,400 logs writable after 180 s.
Now a tick of 512 replicas or more that outlasts its interval is followed by a pause of eight times its length, at most 250 ms. All logs were then writable after 88 s,
with 2,633 primaries on one node. Each figure is one run on a busy host, and no other factor was tried. A primary that waits for its standbys still costs a tick every 10 ms.

**Tests.** `node.TestLongRoundQueuesOneTick`.
