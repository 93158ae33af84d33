# The baseline

The tag `baseline` is commit `53ab5df57a54077feb2054543608bc31cb11caa2`, on which the demo was first run and tagged. The demo
itself came a few commits earlier, in `ae0531c`. It has a goroutine for each connection and hands every send to another goroutine.

The demo passed on it on a busy 32-core machine (a 64 KiB flush took 0.29 ms), scaled down to 12,100 records/s from 907
connections: p50 3.99 ms, p99 17.58 ms, worst pauses of 28 and 30 ms, a failover in 316 ms, and 398,651 records read back.

The same write path, a few commits later, on a quiet guest with `dev up --direct-local`, one run each:

| `epochlog bench` | Result |
|---|---|
| `--connections 1`, three nodes | p50 0.96 ms, p99 1.43 ms |
| `--connections 3000`, three nodes | 137,000 records/s |
| `--rate 40000 --connections 3000`, 14 processes | p50 3.79 ms, p99 8.94 ms; the primary used 5.5 cores and 250 MiB |

[write-path.md](write-path.md) has what changed since.
