# A suspend of the primary's machine starved its asynchronous standbys

**Found by:** a model tester of the core, with an emulated suspend of one process.

**Symptom:** After a suspend of 1 s without a failover, the asynchronous standbys got 0.2 MB/s of 10 MB/s, and their lag grew until the primary restarted. No release had this bug.

**Cause:** [An earlier fix](bug-commit-confirms-its-own-bytes.md#a-signal-that-reaches-the-scheduler-late) passed the scheduler a commit's start as an absolute time. The replica took it from `clock.Now`,
which counts a suspend, and the limiter compared it with `time.Now`, which does not. Every later sample then began in the future.

**Fix:** The host gives its limiters `clock.Now`. They see a suspend as any other pause of the process, as in the simulator.

**Rejected:** Converting each signal's time. Two readings of the clocks differ slightly, so acknowledgements of one frame would no longer have the same start.

**Cost:** One system call for each use of a limiter. It was not measured.

**Test:** `traffic.TestLimiterComparesASignalWithChargesOnTheSameClock`.
