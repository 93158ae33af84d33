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

## The demo, on one guest

`epochlog demo`, once each and back to back, on a 32-vCPU KVM guest. The loads differ, because the baseline's disk probe scaled its load down,
so the columns do not give a ratio. The alternating comparison is in [performance](../docs/reference/performance.md).

| | `baseline` (`53ab5df57a54`) | `3f5295a` |
|---|---|---|
| 64 KiB flush | 0.23 ms | 0.17 ms |
| Records/s, connections | 22,900, 1,717 | 40,000, 3,000 |
| p50 / p99 through both standby changes | 2.18 / 12.51 ms | 2.20 / 8.15 ms |
| Worst pause while retiring, adding | 8.8, 20.2 ms | 21.4, 15.4 ms |
| Failover | 298 ms | 256 ms |
| Primary's peak memory | 310.5 MiB | 313.7 MiB |
| Verdict | pass | pass |
