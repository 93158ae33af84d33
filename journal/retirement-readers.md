# Who reads the log of a retiring member

## Problem

A retirement raised p99 from 1.6 to 5.8 ms ([where the time goes](where-the-time-goes.md)). Every other member reread its whole window, the commit set too, and that tripled the flush time.
The rule needs only `sync_standbys` + 1 verified copies of each range. With a day's window, the old way would have read 3.5 TB on each node.

## Decision

The rule, `Planner.MayLeave`, is unchanged and still judges by the members' reports. `history/readers.go` only chooses who is asked, so a wrong choice costs time and no copy.
Each plan counts the copies that were read, and then gives what lacks copies to the holders in the order of their rank. Damage and silence need no rule: that holder no longer has the range, or is not listed.
A reader that finishes no step for 5 s, or has a quarter of the fastest one's rate, goes on but no longer counts.

| Option | Result |
|---|---|
| Stripe each range over all asynchronous standbys | Not built. It reads the same bytes sooner, but a read starts at a segment, so each stripe's ends are read twice, and more readers at once cost more on a shared disk. |
| A member with its own window reads only what the policy's does not cover | Not built. That boundary moves, so the member would follow it for a whole window. It reads everything, and counts as one of the copies. |
| Read the newest log first | Not built. The window releases the oldest log meanwhile, so this would read less. A member with a shortened window needs the oldest first. |

## Each change's gain

`benchmarks/phases.py --history-bytes 128MiB`, on an idle 32-vCPU guest with one disk for all nodes, three alternating runs each. The primary's mean flush was 0.28 to 0.38 ms. Milliseconds:

| | p99, steady | p99, retirement | Duration, s |
|---|---|---|---|
| Before | 1.86, 2.04, 1.63 | 5.89, 7.35, 5.58 | 1.4 to 1.6 |
| Three readers, each up to 256 MiB/s | 1.52, 5.27, 1.58 | 2.10, 3.33, 1.98 | 1.2 to 1.5 |
| And each up to 64 MiB/s beside a peer's commits (**chosen**) | 1.67, 1.69, 1.34 | 1.80, 2.31, 1.63 | 2.1 to 3.4 |
| Up to 32 MiB/s | 1.57, 1.60, 1.47 | 1.83, 1.63, 1.57 | 3.4 |

32 MiB/s is below the main job's write rate. That retirement ended only because the window had moved past the log, so a day's window would take a day.
The limit applies only on a disk that a peer's commits use. A standby with a disk of its own reads at full speed.

Not measured: a reader that has commits of its own, as every host has with many logs. Its scheduler sees their delay, and has no fixed limit.
