# A primary that was short of processor time held its standbys back without limit

**Found by** CI, and by a model tester that checked a record of requests against the promises.

**Symptom.** Asynchronous standbys were `HELD BACK (network)` for minutes on an idle network, and their lag kept growing.

**Cause.** Such a primary sends in bursts, but the scheduler allowed only 0.5 ms of queue and grants of 16 KiB. It then took the rate that it had permitted for the capacity, which fell to its minimum. Each jump of the baseline paused it again.

**Failed attempt.** Jitter beyond 20 ms was allowed as queue, enlarged the grants, and excused as large a rise of the baseline. On a starved machine the lag fell from over 1,000 records to about 50. But `TestFullInterfaceHoldsStandbysBackUntilARelayTakesOver` then failed, with no standby held back, probably because the allowed queue counted as jitter itself. Delayed commits are worse, so it was undone. A fix needs evidence of the shortage that a queue cannot imitate, such as the lateness of the primary's own timers.

**Test.** `TestShortageOfProcessorTimeOnThePrimaryHoldsNoStandbyBack` is marked as a known issue.
