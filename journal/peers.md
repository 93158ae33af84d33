# Comparing with peers

## Problem

"Twice as fast as its peers" means nothing if the peers are driven badly, or measured on another day. Our first peer figures were
in plaintext, with one record in each request. We needed the floor, epochlog and the peers in one run, under one load generator.

The figures here guided the design and are not results. They are single trials of 2 s on a 32-vCPU virtual machine under
background load (load average 40 to 210), with a 64 KiB flush of about 0.3 ms at p50. Those marked tmpfs had no disk at all.

## One generator, one check

Each peer is a `bench.Target`, so it gets the same records, schedule and histogram as epochlog. pgbench, `nats bench` and etcd's
`benchmark` would each define latency in their own way, and would not check what was stored. A peer is read back after its trial,
because logical decoding or a consumer would slow it. epochlog is read during its trial, since its history window may not hold all
of it. The difference favors the peers.

## Shapes

| Peer | Shape: connections × in flight × batch | Records/s | Decision |
|---|---|---|---|
| PostgreSQL 18, 1 KiB | 128, 512, and 256 with `commit_delay` = 200 µs | 17,400, 16,900, 18,300 | too close to choose, so all run |
| PostgreSQL 18, 1 KiB | 16 × 1 × 512, 64 × 1 × 128 | 382,000, 393,000 | one shape between them |
| PostgreSQL 18, 100 B | 16 × 1 × 2,000, 64 × 1 × 500 | 2,380,000, 1,990,000 | the first |
| NATS without fsync, tmpfs | 3,000 × 1, 12 × 250 | 21,600, 55,400 | few connections |
| NATS, 1 KiB | 4 × 750, 12 × 250 | 30,900, 31,100 | both run |
| NATS, 1 KiB | fast-ingest batch, atomic batch, pipeline | 33,000, 51,800, 20,900 | all run |
| NATS, 100 B | the same | 64,800, 55,000, 61,900 | all run, since the order changed |
| etcd, tmpfs | 100 × 10, 12 × 250 | 9,040, 12,900 | the second |
| etcd, 1 KiB, tmpfs | 16 × 4 × 128, 16 × 1 × 1,000 | 48,500, 63,800 | the second |

Making NATS open 3,000 connections, as epochlog must, would have more than doubled our lead over it. It gets its own best shape.

The surprise was PostgreSQL. It is slow with one record in each commit, but with batches of logical messages its three copies took
about 1.2 GB/s of a disk that had just measured 1.64 GB/s. No system with three copies can be twice as fast as that on this disk.

The server settings come from each peer's documentation and source. Their separate gains were not measured, and the search over
shapes was short, so better ones may exist.

## Packed batches

A client can join 2,000 records into one message. At 100 B that took PostgreSQL from 2.4 to 4.0 million records/s, NATS from 65,000
to 646,000, and etcd (tmpfs) from 103,000 to 1.4 million. The peer then has no offset for a record, so it is not the same service.
Leaving it out would hide the peers' best figures, and merging it would compare unlike things, so the report has a verdict for each.

## The floor

Each thread times only its own write and flush, so the floor contains no wake-up and is the stricter for it. The round trip uses
blocking sockets, because Go's poller can run both ends on one thread, which two processes cannot.

## Runs with and without changes

The history window is filled before the run without changes. Otherwise that run alone would pay for new segments, and flatter the
ratio. The percentiles of the run with changes cover only the retirement, the addition and a short pause after each.

## On 32 cores

PostgreSQL 18.6, NATS 2.15.3 and etcd 3.7.4, with three replicas each. Three rounds at `537ed29`, as [benchmarks/README.md](../benchmarks/README.md) describes,
with trials of 2 s and every record read back. Each round ran epochlog and PostgreSQL, and then NATS and etcd, always in that order.
The slowest of three 4 KiB flushes took 0.23 to 0.29 ms. Steal time was 10%, 11% and 1% of the guest's busy time for epochlog and PostgreSQL,
which were both fastest in the third round in most columns, and under 1% for the others. Figures marked † are from an earlier run, at `912dc14`.

| System | One client, p50 ms | Concurrent, records/s | Batched 1 KiB, records/s | Batched 100 B, million/s |
|---|---|---|---|---|
| **epochlog** | 0.62 (0.60–0.67) | 247,000 (193,000–267,000) | 786,000 (779,000–833,000) | 7.44 (7.25–7.66) |
| PostgreSQL | 1.19 (1.02–1.24) | 23,400 (21,300–25,800) | 381,000 (350,000–387,000) | 2.10 (2.05–2.27) |
| NATS | 1.48 (1.45–1.50) | 45,100 (43,700–45,600) | 89,400 † | 0.131 (0.120–0.139) † |
| etcd | 1.44 (1.27–1.46) | 25,400 (25,300–29,300) | 87,900 (85,700–89,300) † | 0.161 (0.141–0.175) † |
| NATS without fsync (not durable) | 0.69 (0.67–0.71) | 121,000 (109,000–128,000) | | |
| PostgreSQL, a batch packed in one message | | | 393,000 (368,000–448,000) | 3.81 (3.51–4.00) |
| NATS, packed | | | 131,000 (110,000–134,000) † | 1.44 (1.43–1.50) † |
| etcd, packed | | | 203,000 (189,000–216,000) † | 2.04 (1.71–2.20) † |
