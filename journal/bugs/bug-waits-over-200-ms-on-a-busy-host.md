# Appends waited over 200 ms on a host that was short of processor time

**Found by:** a model tester of the brief's load, in 2 of 16 runs with a change of standbys, and then by `benchmarks/pauses.py`.

**Symptom:** At 40,000 records/s, with all processes in one virtual machine, a few runs have an append that waits over 200 ms. [earlier-measurements](../earlier-measurements.md#the-longest-wait-during-a-standby-change) has every run.
[The demo](../earlier-measurements.md#the-demo) failed in 2 of 3 runs on a busy host, once because its new standby did not catch up. It passed 7 of 7 on a quiet one, with the figures of `60091fb`.

**Cause:** Not traced. Runs without a change of standbys have such waits too, the disk probe was not stalled, and in two of three cases the load generator itself was late by nearly the whole wait.
That points to the host, which took 16% of the busy time, but does not rule out the product.

**Fix:** None. The bug is open.

**Failed attempts:** None.

**Cost:** None.

**Test:** `benchmarks/pauses.py`, on request. The simulator checks the same bound without a host's stalls.
