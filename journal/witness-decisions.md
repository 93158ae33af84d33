# Who decides a change, and how fast a failover is

> **Partly replaced.** The leader now decides the changes of many logs together: see [witnesses-and-many-logs](witnesses-and-many-logs.md).

## What the Raft log carries

Replicating the change and running `Apply` on every witness gives entries of about 300 bytes. But two releases whose rules differ would
disagree about an epoch during a rolling upgrade, and an old file could only be read with the old rules. So the leader runs `Apply`, one
change at a time, and the entry carries the resulting configuration, a few kilobytes.

A commit is one append and one flush on each witness, and the leader's flush overlaps its followers' (`TestCommitCostsOneFlush`: 1,200
changes, 1,202 flushes). Encoding a snapshot takes 0.2 ms at 100 epochs, 5 ms at 2,500 and 46 ms at 25,000 (`BenchmarkSnapshot`), so the
interval between snapshots grows with the history, and none is taken while the primary is suspected.

## Where a request is decided

Forwarding the request and returning the leader's answer has a flaw: a delayed copy of a refused request can be accepted in a later epoch.
Instead the receiving witness does a linearizable read, runs `Apply` itself, and forwards a change that is valid in that epoch only. When
the epoch ends, either the change is in the history or no copy of it ever will be. This needs no reply message and no queue on the leader,
and the primary's proposals take the same path. It costs an operator one more round trip.

## Elections

etcd's Raft draws its election timeout from `crypto/rand`, so a seed would not replay. Followers call `TickQuiesced` and campaign on a
seeded timer. Owning the timer also allowed a short timeout while there is no leader, an immediate election when the leader's address
refuses connections, and a head start for the primary's site.

## A stream of changes starved failover

Votes are valid for one epoch, so each commit ends the round. With three operators submitting back to back, a frozen primary was still
not replaced after 2.2 s and 210 epochs. No scenario had covered it; it came up while writing a test for a mutation that had survived (resetting
the detector on every epoch). Now a suspicion lasts for the term, and operators' changes wait until the round has all its replies, or
500 ms. The primary's own proposals never wait.

## Timing

14 processes on one machine, with round trips of 10 ms to east and 40 ms to west, no client load, and a flush of 0.40 ms (median; 4.6 ms
at worst). The load average was near 80 on 32 cores. Times are from the signal to the first witness's log line for the commit.

| Fault | Trials | Failover committed | Old primary swapped out |
|---|---|---|---|
| SIGKILL | 10 | 53 to 61 ms | 124 to 137 ms |
| SIGSTOP, `failure_timeout` 2 s | 6 | 2,050 to 2,092 ms | 2,121 to 2,170 ms |

In the same run an idle witness used about 4% of a core, which is more than it should. It makes about 100 writes a second, of which 20 are
probes and 10 answer heartbeats. `GOMAXPROCS=1` gave 3.0% against 4.3% in two separate 10 s samples; it was not adopted, because a TLS
handshake or a history request would then delay a vote. Probing every 100 ms was not tried: it would add up to 50 ms to the second row.

## Mutations

Each rule was broken in turn, and the tests of `internal/witness` and `internal/topology` were run. A star marks the six that survived at
first, and the test that was added.

| Mutation | Caught by |
|---|---|
| Count a vote of another epoch | `TestFailoverNeedsAMajorityOfThisEpoch` |
| Ignore the successor's boot ID | scenarios `power_cut` and `old_disks` |
| Skip the flush | `TestRandomFaults`, `TestCommitCostsOneFlush` |
| Answer reads locally | `TestRandomFaults`, scenario `isolated_leader` |
| Use the disk without reports | `TestRandomFaults`, scenario `rolled_back_witness` |
| Accept a majority of reports | scenario `wiped_witness`, `TestForgottenAcknowledgementCannotForkAnEpoch` |
| Keep the old log after the reports | `TestRandomFaults` |
| Never halt | scenario `lost_epochs` |
| Ignore the recorded saved offset, or keep it after an override | scenario `main_site_lost` |
| \* Keep the reported Raft term | `TestRestartedWitnessDoesNotVoteTwiceInATerm` |
| \* Admit without a barrier | scenario `deposed_leader` |
| \* Count a vote for a former process | `TestCandidateIgnoresVotesForItsFormerProcess` |
| \* Count time in which the witness was suspended | scenario `frozen_processes` |
| \* Reset the detector on every epoch | `TestChangesDoNotDelayFailover` |
| \* Accept a probe reply from before the term | `TestDelayedReplyOfAnEarlierProcessIsIgnored` |
