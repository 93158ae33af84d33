# Witnesses whose disks are all very slow elect no leader (open)

- **Found by:** a model tester of the core.
- **Symptom:** with flushes of 3.5 or 5 s on every witness, their leader and the primary were killed. Writes stayed refused for the 150 s or more of four runs, and resumed once the delay ended.
- **Cause:** a candidate's timeout stops doubling at 2 to 4 s, and a vote needs a flush on the voter, so it starts again before the answers arrive. A voter's own timeout never grows.
- **Failed attempt:** doubling up to 32 to 64 s. On the simulated clock, 9 of 10 seeds then failed over in 1 to 2.2 minutes with flushes of 5 s, and one not in 5 minutes.
  Such a timeout would also prolong the outage after elections that failed on a lossy network. It was undone. A fix probably has to derive both timeouts from the measured flush time.
- **Test:** `witness.TestWitnessesWithSlowDisksAppointAPrimary`, expected to fail.
