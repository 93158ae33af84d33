# Torn writes

## Problem

In `c337096ee795` every flush rewrote the segment's last partial block. Replicas are identical, so that is the same block, with the same
saved records, on the whole commit set, and one power cut can tear it on all of them. The log then looks as if it had a torn tail, and
the cluster reuses saved offsets.

The simulated file system hid this: it left each sector old or new. It now also zeroes, or fills with garbage, any block that an
unsynced write touched. On the released logic, that alone failed:

| Test | Failure |
|---|---|
| `wal.TestCrashAtEveryCall` | Storing the index destroyed the segment's last batches. |
| `wal.TestCrashAtEveryCallOfRecovery` | The recovered log ended before its durable end. |
| `witness.TestPowerLossAtEveryDiskCall`, `TestRandomFaults` | The witnesses never recovered. |
| `sim.TestSeeds`, seed 17 | A node recovered up to offset 40, and 43 was saved. |

Repair, truncation and recovery's rewrite of the tail had the same fault. So had the manifest: recovery overwrote the first copy
even when it was the only intact one.

## Where to keep the partial block

A throwaway program, with the ways interleaved, 1,000 rounds each on a zero-filled file, load 3. p50 of write and `fdatasync`, in µs:

| Way | 4 KiB | 16 KiB |
|---|---|---|
| One write that overwrites the partial block (released; also the cost of padding) | 139 | 138 |
| Whole blocks in place, then the partial block in a slot of the same file | 210 | 210 |
| The same two writes in one `io_submit` | 158 (p99 4,169) | 159 (p99 3,539) |
| The slot buffered, started with `sync_file_range` | 164 | 162 |
| Alternate: one flush to a slot, the next in place with both flushes' bytes | 142 | 146 |

We expected a second small write to be almost free. It costs half as much as the whole flush. Alternating needs one write, and because
each flush touches one file, the slot can be a file of its own. Slots at the start of each segment would have needed a new segment
format, a copy of the last segment at the upgrade, and 16 KiB or more in each file.

## The two cures

**Padding** is commit `5bdbb84`: the primary extends each batch to 4 KiB. It is 25 lines, and covers repair and truncation too.
**The doublewrite file** is the next commit, `e279b4f`, which replaces it.

Log bytes for each record, from `status` after 2 s of `epochlog bench` on the `small` topology, three runs:

| Load | Released layout, and doublewrite | Padding |
|---|---|---|
| One client, 100 B | 173 | 4,096 |
| One client, WAL-shaped | 929 to 1,124 | 4,631 to 4,711 |
| WAL-shaped, 20,000/s, 300 skewed connections | 942 to 974 | 1,127 to 1,419 |
| 1 KiB in batches of 64 | 1,027 | 1,083 to 1,087 |

The machine was shared, at a load of about 50. Alternating runs drifted by a factor of three and showed nothing, so three clusters ran at
the same time and shared the noise. p50/p99 in ms, three runs, every record read back. A small flush took 0.15 to 0.4 ms:

| Load | No cure | Padding | Doublewrite |
|---|---|---|---|
| One client, 100 B | 0.66/4.4, 0.69/5.8, 0.71/4.9 | 0.75/5.0, 0.74/5.7, 0.76/4.9 | 0.80/4.7, 0.81/5.9, 0.87/5.3 |
| One client, WAL-shaped | 0.72/3.7, 0.71/5.0, 0.74/4.6 | 0.77/3.9, 0.73/4.9, 0.74/4.7 | 0.83/4.0, 0.88/5.7, 0.87/5.1 |
| WAL-shaped, 10,000/s | 3.0/13, 2.5/12, 2.6/16 | 3.5/13, 2.9/16, 2.5/14 | 3.4/17, 3.1/14, 2.8/14 |
| Batches of 64, 20,000/s | 3.1/14, 2.4/9.0, 2.2/7.2 | 2.7/9.8, 2.3/10, 2.4/7.2 | 3.2/15, 2.5/9.4, 2.4/7.6 |

The last column includes the check that the files still exist; see [lost-storage.md](lost-storage.md). With one client and 100 B, four more
runs gave a p50 of 0.59 to 0.71 without a cure, 0.66 to 0.75 with doublewrite alone, and 0.67 to 0.81 with the check too.

One flush by itself, interleaved (`go test ./internal/storage/wal -run '^$' -bench Doublewrite`), p50 in µs:

| Flush | Padded | Doublewrite |
|---|---|---|
| 200 B | 148, 172, 174 | 147, 176, 185 |
| 1 KiB | 171, 190, 220 | 182, 205, 246 |
| 20 kB | 377, 255, 286 | 425, 303, 339 |
| 200 kB | 503, 483, 422 | 584, 512, 499 |
| 2 MB | 1,217, 1,210, 1,437 | 1,475, 1,441, 1,646 |

**Padding is faster, by up to a fifth of a flush, and we kept the doublewrite file.** Padding makes a lone writer's log 5 to 24 times as large,
on every disk and link, and shortens `history_bytes` by that factor. It also fixes the block size for the whole cluster, and does not protect
log that version 1 wrote. Padding on each disk alone would spare the links, but not the disks, and would need a map from positions to
file offsets. It was not built. The witness does pad: it syncs rarely, and a snapshot replaces its file.

## What it costs

- Every second flush is written twice, so small flushes write about 1.5 times their bytes.
- A flush over 512 KiB (256 KiB on an async standby) or one that ends a segment may first store the partial block, so it takes two syncs.
  That limit is a judgement: a disk with 5 ms flushes gets 200 kB in each at 40 MB/s, and must stay below it.
- An idle log takes 24 KiB instead of 16.
- Recovery no longer writes the tail again. It syncs, drops the page cache and reads what the device has.

## Several flushes in flight

Not built. A flush to the doublewrite file touches no durable byte, so with a ring of patches in place of one, any number can be in flight.
A write to the segment may start once the patch that holds its first block is durable, and frees the patches that it covers. Segments and readers
would not change, apart from overlaying a list.

## Evidence

We broke 14 of the new rules, one at a time. Four went unnoticed, and got tests: three about patches or unreadable blocks after the end of the log,
and one about a deleted doublewrite file. The crash tests passed with `-crash-seeds 30 -rapid.checks 500`, and the simulator with 2,500 seeds.
