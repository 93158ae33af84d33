# Memory that the budgets missed

> **Partly replaced.** A stalled reader now gives its memory up ([stalled-readers](stalled-readers.md)). The budgets have changed too; the [architecture](../docs/internals/architecture.md#memory-and-backpressure) has the current ones.

## Problem

The primary's budgets (log cache 96 MiB, appends 64, reads 64, HTTP bodies 183) add up to about 400 MiB. Two workloads
took it well past that. Each figure is one run's `VmHWM`, with nine data nodes on a memory-backed disk and `GOGC` 40.

| Workload | Before | After |
|---|---|---|
| 20 concurrent HTTP appends of 32 MiB, 10 of 16 MiB, then 30 concurrent reads of 16 MiB | 952 MiB | 419 MiB |
| 40,000 records/s from 3,000 connections, and 800 readers that take no data | 612 MiB | 436 MiB |

The first guess was garbage that the collector had not reached. Lowering `GOGC` from 100 to 40 helped, but heap profiles
showed that most of the excess was live.

## Large batches

`Log.Read` made 7 of the 10 GB that the first workload allocated.

- Each of eight links read a whole batch into a frame of its own.
- A reader loaded a batch first, and only then asked for budget. If there was none, it dropped the batch and later
  read it again.
- The buffer pool rounded 16 MiB plus a header up to 32 MiB, and kept such buffers: 166 MiB while idle.

`Log.ReadBounded` now reports a large batch instead of loading it. A reader takes budget for its exact size. A link
streams it in 512 KiB pieces, and withholds the last unless the checksum matches, which covers both damage and a
truncation during the send. Buffers over 4 MiB are not pooled. These changes were measured only together.

Not built: a budget shared by the links, because a slow remote standby could hold it against a synchronous one; and
`debug.SetMemoryLimit`, because the right limit depends on the number of connections, and one below the live heap makes
the collector run continuously.

## Stalled readers

With a read budget of 64 MiB, the profile showed 132 MiB of pooled buffers and 107 MiB of ciphertext. A reader was charged
the length of its buffer, not its capacity, and nothing for the encrypted copy that waited for the socket. It is now
charged the capacity, and encrypts 64 KiB at a time: 61 and 57 MiB.
