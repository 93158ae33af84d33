# A primary whose ticks were all late never noticed a silent standby

**Found by.** An independent model tester, by reading [the tick budget](../estate-throughput.md), and then in the simulator. It was not produced with real processes.

**Symptom.** With each tick 100 ms late, a primary that was cut off from all its standbys still reported that it was writable after 20 s. It refused no append,
and `automatic_switchover` did not act. No append was wrongly saved. A single frozen standby was still replaced under load, by the trial that the others' acknowledgements run.

**Cause.** A gap of over 100 ms between a replica's ticks counted as a pause of the process, which restarts the measure of each standby's silence.
On a crowded host a primary ticks every 60 ms, and ticks get a quarter of a saturated committer, so a queue of 40 ms makes every gap a pause.

**Fix.** A late tick does not excuse an attached standby that had exceeded `sync_timeout` before that gap, unless the host itself has paused since. It has been sent a heartbeat
and has had the whole gap to answer. One late tick still excuses the rest, whose heartbeats it delayed.

**Left.** Late ticks still postpone the timeouts of links and relays. A host whose own rounds all take over 50 ms counts as paused throughout.

**Tests.** `sim.TestPrimaryWithLateTicksDetectsThatItIsCutOff`.
