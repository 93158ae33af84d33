# The simulator's CPU time

## The problem

The 30 seeds of each scenario took 8,000 of [CI's](ci-runner.md) 24,500 CPU seconds. With one seed, the scenarios take 265 s and allocate 110 GB.

| Share of the time | Part |
|---|---|
| 19% | Allocation. The simulated file system made 35% of the bytes, and the primary's status 20%. |
| 16% | The status, which scenarios poll every 100 µs of simulated time |
| 11% | The checks after each step. None of them has more than 4%. |
| 11% | JSON, of the witnesses and of the nodes' metadata. It is a quarter of `TestSeeds`. |

## The options

Five scenarios with five seeds, each in a process, on five cores that other work shared. Each row is a single run, so differences under 10% may be noise.

| Change | User s | System s | Taken |
|---|---|---|---|
| None | 53.7 | 12.9 | |
| A file of `vfs.Memory` is a list of immutable extents. The rows below include this. | 54.7 | 6.0 | Yes |
| An untouched ballast of 64 MiB | 49.3 | 7.2 | Yes. It adds at most 320 MiB to a process. |
| `GOGC` 1000 instead of 400 | 47.1 | 7.6 | No. It gains as much as the ballast, but doubles the large heaps too. |
| `GOGC` 200 | 56.0 | 6.7 | No |
| `MADV_HUGEPAGE` on the first 4 GB of the heap | 52.2 | 11.0 | No |

Also taken, and measured only together: the relay scenarios build one status for each poll instead of one for each standby, the status sizes its
slices in advance, `RangeSet.Union` concatenates on the stack, and a pinned frame is copied twice instead of three times.

With all of them, the traces of 40 random seeds and of 93 tests, a third of all, took 109 s instead of 132 s. They have the same lines as before.
Where subtests run in parallel, the lines were sorted first.

The tests of `wal` spent over a third of their time in the collector. With `GOGC` 1000 and a limit of 1 GiB, their short mode takes 9.9 s instead of 13.0 s.
All of them take 50 s, in 1 GB, instead of 130 s, which were measured with the profiler on and on a busier machine.

## Not done

- A poll could be skipped if no event has run since the last. But conditions read the clock, so scripts would continue at other times, and seeds would not replay.
- The rest of the profile is the product's own code, and flat.
