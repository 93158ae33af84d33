# A primary that was short of processor time held its standbys back without limit

**Found by** CI, and by a model tester that checked a record of requests against the promises.

**Symptom.** Asynchronous standbys were `HELD BACK (network)` for minutes on an idle network, and their lag kept growing.

**Cause.** Such a primary sends in bursts, but the scheduler allowed only 0.5 ms of queue and grants of 16 KiB. It then took the rate that it had permitted for the capacity, which fell to its minimum. Each jump of the baseline paused it again.

**Fix.** The scheduler detects its own suspensions by the lateness of its timer, which no queue can imitate. That time is taken out of a commit's unexplained delay, and neither lowers the capacity nor sets a ceiling.
While suspensions recur, the capacity is also measured from each burst that a commit confirms, and after each one the lower classes may queue for as long as it lasted, up to 20 ms.

**Failed attempts.** In the simulator, the hosts run for a tenth of the time, in pauses of 5 to 150 ms.

- Allowing all jitter beyond 20 ms as queue. On a full interface no standby was then held back, probably because that queue counted as jitter itself.
- Measuring bursts without the allowance. With the whole commit set starved, the lag still grew to 7 s.
- Everything but the rule that keeps the capacity. One false cut at the onset cost up to 3.2 s.

**Cost.** A timer every 5 ms while a request waits. On a starved primary whose interface is also full, the lower classes add about 20 ms to the queue, as before. If the interface falls to a third of the demand
during the shortage, they add up to 340 ms for about a second, against 280 ms before; with the whole commit set starved, 280 against 180 ms (4 seeds each).

**Still open.** The lag can exceed the promised second. The tests mark that as a known issue, and fail beyond 2.5 s.

**Test.** `TestShortageOfProcessorTimeOnThePrimaryHoldsNoStandbyBack`: the longest lag is 0.4 s instead of a growing 4 to 5 s, and with the whole commit set starved at most 1.7 s in 200 seeds, and 2.1 s in one more.
`TestPrimaryThatIsShortOfProcessorTimeDoesNotFloodAFullInterface` guards the commits.

## One small grant for each time slice (open)

**Found by** a model tester of the core, with the primary on one core beside two busy loops, at 15 MB/s.

**Symptom.** The asynchronous standbys got 1 to 10 MB/s, and lagged by 6 to 16 s after 18 s.

**Cause.** A link has one grant at a time, which passes through the committer and the sender's goroutine. Each step waited for a time slice, so a link used at most 140 grants a second,
of 16 KiB each. No request waited in the scheduler for most of the time. The simulator does not model those steps.

The same tester saw the lag grow by 0.6 s each second at 20 MB/s with a round trip of 4 ms and 2 ms of jitter to both synchronous standbys, on three cores. That was not traced.

**Failed attempt.** While suspensions recurred, a network grant had 5 ms of the capacity instead of 0.25 ms. The longest lag was then 0.2 to 2.3 s in 9 runs, and the case with jitter passed too.
But on a full interface of 200 Mbit/s, with the primary paused for 12 ms in every 200, another tester measured commits of 163 to 725 ms against 40 to 173 ms, in seven runs each. That is worse than the lag, so it was undone.

**Test.** `traffic.TestSenderThatWaitsForAProcessorIsNotLimitedByTheQuantum`, expected to fail.
