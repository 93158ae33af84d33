# Tests excuse a delay only by a measurement of the host

## Problem

Five checks took the product's own symptom as proof of a slow host, or had lost their bound. Each could pass a real fault.

| Check | What it excused |
|---|---|
| `isOverloaded` | Any cluster that saved under 270 of 300 records/s. Commits that wait behind async standbys give exactly that. |
| `clustertest.Run`, `GetStatus` and `MustRunWhenReachable` | A missed status reply, silently, for 10 s or more |
| `TestOnlyALongFreezeOfThePrimaryCausesFailover` | A failover after 1.5 s, if the primary then took 0.5 s to recover |
| Five tests of history and overrides | Nothing, but with a `sync_timeout` of 10 minutes they never met a swap |
| `TestWarmCandidateDoesNotFloodAFullInterface`, `TestBusyMachinesCauseNoChurn` | A queue of any length, if commits caused it; a needless swap after any pause |

## Decision

Each test cluster has a `devcluster.HostMeter`, which reads nothing of the product. Every 100 ms it flushes a file of its own and reads `/proc/stat`.
A sample counts whole if the test's cores were under 10% idle. Otherwise it counts by the longer of its own lateness and the time stolen from one core, if that exceeds 20 ms.

- A request is repeated only if the host took a quarter of the reply timeout meanwhile, and the test logs that.
- A low rate is excused only if the host took a tenth of the time, and at least half of the share that is missing.
- The short freeze is the time between the two signals, plus what the host took until the next saved record.
- The five tests keep their long `sync_timeout`, and each makes a remote standby enter and leave the commit set.

## Options

- **Pressure stall information** covers the whole machine, so another test's cores would excuse this one.
- **The run-queue time of the product's threads** is exact, but a product that starts too many threads would excuse itself.
- **The default `sync_timeout` for the five tests** meets a swap only when the host stalls, and they name the roles of nodes, so they then fail without a fault.
- **A bound on the share of seeds with a needless swap** cannot fail: 120 of 120 seeds have their one swap. So the bound is on the pauses instead, and 100 of 100 seeds have no swap when they last at most 20 ms.

**Limit.** A product that spins on all of a test's cores looks like a saturated host. The benchmarks report CPU time.

## Planted faults

One run each, on two cores, with the former checks and with these.

| Fault | Before | Now |
|---|---|---|
| The status handler blocks for 4 s after the first append (a temporary test that reads the status) | passed | fails; the host took 0 of 1.02 s |
| Async standbys need no grant, and no relay is elected | passed, as a known issue | fails at 187 records/s; the host took 0.5 of 60 s |
| The witnesses' timeout is 60% of `failure_timeout`, and the primary needs 1.2 s to recover | passed | fails |
| A standby that enters the commit set forgets its own window | passed | `TestRoutineChangesKeepTheLastCopyOfHistory` fails |
| Commits take 35% longer on the interface | 5 of 5 seeds passed | 1 of 5 fails, at 41.9 ms |
| A stall of 12 ms, not 25, replaces a standby | 3 of 3 seeds passed | 2 of 3 fail |

A first version of the third fault only stopped the primary again after its resumption. Both checks passed it, probably because the primary answered a probe in between.

## Review by an independent model tester

Each excuse keeps its former condition and adds a measurement, so none is wider, with one exception. An interval runs from the sample before it to the one after it, so on
saturated cores the short freeze can count up to 200 ms more than it did. The meter cannot tell the cluster's own use of the cores or the disk from another program's.
