# Tests on real processes timed out on a preempted virtual machine

The queue of [ci-runner](../ci-runner.md) has replaced the limit of two packages at once.

**Found by.** CI, on a 32-core guest whose host took 30 to 60% of the time of busy cores.

**Symptom.** Twelve tests failed by timeouts. The demo's cluster took 46 s to start under the race detector.

**Cause.** The detector clears the shadow of a large allocation by mapping it anew. Each mapping waits until every core that runs the process has flushed its TLB, and a preempted core answers late: `smp_call_function_many_cond` had 21% of all samples in `perf`. `.ci/run` also ran the simulator beside the clusters at idle priority. The host does not know a guest's priorities, so that raised the preemption of every core.

**Fix.** `clear_shadow_mmap_threshold` in `GORACE` makes the detector clear in place. The simulator ends before the clusters start, and two packages run at once instead of three. No limit of a test changed.

**Failed attempts.** `GOMAXPROCS=4` for each process gained nothing more (25 s against 21 s).

**Cost.** Under the detector, a process keeps its shadow memory resident.

**Test.** The command of `TestFaultsRunChecksEveryPromise`, under the detector on ten busy cores, took 48 and 65 s without the setting, once with a pause over 5 s, and 21 s with it.
