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
