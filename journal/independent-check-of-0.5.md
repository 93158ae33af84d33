# Independent tests of 0.4.0 and of its first fixes

Six model testers worked on real processes, each on its own part, with the promises and the known bugs but not the authors' notes. Each find has an entry in `bugs/`.

| Build | Part | Finds | Of those, still open |
|---|---|---|---|
| `c170f294` | The core | 2 | 0 |
| `c170f294` | Clients and connectors | 6 | 0 |
| `c170f294` | The operator's tools | 9 | A remainder of the reinstalled cluster |
| `5c1d1230` | The fixes of retention, trims and consumers | 5 | The override before `upgrade finalize` |
| `3ff11096` | The fixes of the fence and of backups | 5 | A demoted primary that never opens is still refused |
| `137bcb38` | The fixes of access, storage and planned changes | 5 | 4 |

Nearly all came from reading. Four were regressions of the fixes. The fixes of the last fifteen have had no tester.

## The record against the promises

At `c170f294`, seven runs with Go, HTTP and command clients found no violation in 236,925 saved, 127,147 refused and 88,679 unknown appends, and 4,067,349 records read.
They had 32 power cuts and 17 more during recovery, with the journal wrapping and growing under consumers and writer fences; disks destroyed during a copy of history; restored live copies; and overrides.
The checker caught 30 of 30 planted errors on each of three records. It first raised two false alarms, and was corrected. Time bounds, PostgreSQL, S3 and upgrades were not covered.

## What the fixes cost one log

`benchmarks/compare.py`, three alternating runs on an otherwise idle machine with 32 cores, on which a flush took 0.14 to 0.34 ms. The figures are in ms.

| | `02926ca0` | `6a6d9696` |
|---|---|---|
| `single`, p50 | 0.49, 0.47, 0.50 | 0.48, 0.47, 0.50 |
| `birchmoor`, p99 | 5.4, 4.8, 4.3 | 4.8, 4.3, 5.0 |
| `birchmoor`, longest wait | 18, 14, 16 | 23, 12, 16 |

Neither load pauses, so neither pays for the mark of an idle log. Many logs and bulk throughput were not measured.
