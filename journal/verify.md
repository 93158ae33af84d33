# Comparing replicas while the log moves

## Problem

`verify` compares replicas that start at different segments, end at different batches, and keep
appending and releasing while it reads. It must name the node and the range that differ, and it
runs on the disks that the write path depends on.

## What is compared

Segments are identical on all nodes and batch checksums are chained, so a node rereads a range and
returns four bytes. The ranges are cut at every segment start and at every replica's saved end. Each
cut is a batch boundary on every intact replica, so a shorter replica is compared up to its last byte.
Comparing whole segments only would have left the newest segment unchecked, which in a small cluster is
the whole log. The majority's checksum is taken as right, so the primary can be the node that differs.

A node that does not answer is listed as not checked. The exit status first stayed 0 then, since 1 means a
difference, but a scheduled job would have passed for ever beside a dead node. It is now 4, unless
`--allow-unread` is given and at least two replicas were read.

## Pacing

The first version read at full speed, with an optional limit enforced by the client between 64 MiB
requests. The guess was that reads would hardly disturb small direct writes. They did.

Four nodes on one virtual disk, 526 MiB each, `bench --rate 10000 --connections 50 --duration 3s`,
three alternating runs. The 32-core machine's load average was between 28 and 77, and the
disk's flush latency was not measured in these runs, so only the large differences mean anything.

| Version | Verification | p99 of appends, ms |
|---|---|---|
| First | none | 4.0, 7.7, 3.7 |
| First | full speed, repeated | 672, 564, 610 |
| First | 100 MiB/s a node, paced by the client | 93, 97, 96 |
| Second | none | 11.6, 6.3, 7.1 |
| Second | 32 MiB/s a node, paced by the node | 9.8, 6.5, 10.4 |
| Second | 100 MiB/s a node, paced by the node | 8.5, 7.8, 9.9 |

An average limit does not help a p99: the bursts between the pauses do the harm. The node now reads
256 KiB at a time, without the page cache and its read-ahead, whenever its log grew within the last
second. An idle log is still read at full speed: 2.1 GiB took 0.85 to 1.03 s in the first series and
1.3 to 3.1 s in the second, with the same read path. The default is the lower rate, because our
other test machines have disks of 150 to 180 MB/s.

A reader at 32 MiB/s that starts at the oldest segment would never catch up with a release of 40 MB/s,
so the client asks for the newest log first. At 40,000 records/s with a 512 MiB window, it compared
194 MiB on each node and reported the other 320 MiB as released meanwhile.
