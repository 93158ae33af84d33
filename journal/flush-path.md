# The flush path

> **Partly replaced.** Small flushes now go to the journal, and segments are no longer zero-filled: see [commit-path](commit-path.md).

## Problem

A saved write waits for the slowest of three flushes, so the flush is most of the commit latency. On one machine those three
share a disk with six asynchronous standbys, with the preparation and deletion of segments, and with readers of old log.

All figures come from one 32-vCPU virtual machine with one virtio disk (ext4 without a journal, mounted with `discard`, 8 MiB of
readahead). Each lists three alternating runs, as p50/p99 in ms of the slowest of three simultaneous flushes. The machine had
background load, so each experiment gives its load average. Compare within an experiment only.

## System calls and file preparation

A throwaway program, 500 rounds of 64 KiB, load 3:

| File | Buffered, fdatasync | O_DIRECT, fdatasync | O_DIRECT, O_DSYNC |
|---|---|---|---|
| Appended to | 0.91/2.3, 0.97/17.9, 1.05/1.9 | 0.69/2.2, 0.65/0.8, 0.90/3.6 | 0.65/1.9, 0.64/1.0, 0.69/1.5 |
| After fallocate | 0.77/1.6, 0.71/1.2, 0.63/0.9 | 0.75/2.0, 0.55/0.9, 0.75/3.1 | 0.55/1.1, 0.54/0.8, 0.82/2.0 |
| Zero-filled | 0.55/1.6, 0.43/0.7, 0.43/1.0 | 0.42/1.1, 0.42/0.8, 0.39/0.6 | 0.40/0.6, 0.41/0.9, 0.44/1.2 |
| Recycled | 0.43/0.7, 0.65/3.7, 0.50/0.9 | 0.46/0.8, 0.57/2.6, 0.40/1.0 | 0.42/0.8, 0.46/0.8, 0.34/0.5 |
| CPU for a zero-filled flush, µs | 197, 151, 155 | 110, 127, 116 | 100, 127, 115 |

- Overwriting is what counts: about 0.4 ms against 0.65 to 1.0. fallocate gives part of that, so it is not used.
- O_DSYNC is at most slightly ahead of a separate fdatasync, and would flush the device after each piece of a large write.
  We kept fdatasync, which also leaves one durability rule for the simulated file system.

Then both designs were built. The buffered one, with writes of up to 4 MiB, is commit `083d319`. The next storage commit,
`47e33a5`, replaces it with direct writes of at most 256 KiB. `BenchmarkCommit` and `BenchmarkBulk`, load 7:

| Case | Buffered | Direct |
|---|---|---|
| New log, 1 KiB | 0.48/1.1, 0.43/1.6, 0.42/1.4 | 0.35/0.8, 0.38/2.2, 0.35/0.9 |
| New log, 16 KiB | 0.54/2.4, 0.70/4.5, 0.45/3.5 | 0.48/1.6, 0.58/3.6, 0.41/1.8 |
| Recycled files, 16 KiB | 0.43/0.9, 0.43/1.5, 0.35/0.6 | 0.42/0.8, 0.44/2.3, 0.27/0.4 |
| Six standbys flush 256 KiB | 0.69/5.4, 0.87/6.6, 0.61/5.7 | 0.81/3.0, 0.68/3.2, 0.42/1.7 |
| Six standbys flush 4 MiB | 0.50/3.1, 0.58/6.2, 0.44/4.3 | 0.50/2.0, 0.59/3.5, 0.33/1.3 |
| Old log read at 200 MB/s | 0.55/5.0, 0.72/6.8, 0.41/4.8 | 0.51/3.3, 0.46/7.5, 0.38/2.5 |
| 2 GiB being deleted | 0.34/2.0, 0.51/3.6, 0.37/2.0 | 0.54/8.3, 0.48/3.7, 0.44/2.7 |
| Bulk, three logs, MB/s | 844, 734, 698 | 1,042, 1,220, 1,177 |

This comparison changes two things at once, and its bulk case appends and flushes in turn. Direct writes won, except
during deletion. We expected buffered writes to win while old log is read, since the reader then needs no disk. They did not
here. They might on a slow disk, which was not measured.

## One flush in flight or several

Open loop at 40,000 records/s of 1 KiB, from arrival until durable on all three files, O_DSYNC, load 3:

| In flight | Latency |
|---|---|
| 1 | 0.62/1.4, 0.54/1.1, 0.85/2.6 |
| 2 | 0.89/2.0, 0.66/1.2, 0.91/2.9 |
| 4 | 1.19/4.1, 1.11/3.5, 0.97/2.5 |

Buffered writes had the same order. A second flush should have halved the wait for the first, but each one got slower by more
than that. It was not built into the log.

## Background writers

Six writers at 40 MB/s each, beside three 32 KiB flushers, all direct, load 3. The p99 of the small flushers:

| Background flush | As one write | In pieces |
|---|---|---|
| None | 2.1, 0.8, 0.5 | |
| 256 KiB | 1.7, 0.8, 0.6 | |
| 1 MiB | 2.0, 1.4, 1.1 | 2.0, 0.7, 0.8 (128 KiB) |
| 4 MiB | 3.7, 2.3, 2.6 | 2.1, 0.7, 0.9 (256 KiB) |
| 8 MiB | 9.1, 3.4, 3.6 | 2.6, 0.7, 1.1 (256 KiB) |

What hurts is the size of one write in the device's queue, not the size of the flush. So an asynchronous standby never issues
a write over 256 KiB, and can flush 1 MiB or more at a time.

At first that limit applied to every node, and it cost bandwidth. `BenchmarkBulk`, three logs, in MB/s, at a load above 200:

| Largest write | Append, then flush | Append during the flush |
|---|---|---|
| 256 KiB | 663, 722, 683 | 1,132, 1,003, 1,146 |
| 1 MiB | 708, 640, 704 | 1,594, 1,234, 1,626 |
| 4 MiB | 749, 573, 748 | 1,841, 1,699, 1,404 |
| Plain files, direct writes of 4 MiB | 1,111, 1,004, 1,122 | 2,103, 1,613, 1,466 |

The first column made us conclude, wrongly, that the write size did not matter. That benchmark left the disk idle while it
built and appended batches, which a node does not. Now a flush that commits wait for uses writes of up to 4 MiB (`SetUrgent`).

## Zero-filling

Replaced by the journal, which takes the small flushes. The next segment's file is now only allocated. It could not go
altogether: on a full copy-on-write volume, deleting it is what makes space for the manifest that releases log.

Until a segment has been released there is nothing to recycle, which can last for the whole history window. `Maintain` therefore
wrote zeros, 1 MiB a step: into one spare as long as the longest recent segment, and ahead of the writer in a segment that
outgrows its predecessor. The amount follows the length of the log, so an idle log takes 16 KiB. Load 27:

| Case | With zero-filling | Without |
|---|---|---|
| New log, 1 KiB | 0.52/2.9, 0.93/3.9, 0.49/2.8 | 0.93/4.0, 0.71/3.4, 0.72/3.5 |
| New log, 16 KiB | 1.04/4.4, 0.81/3.7, 0.65/3.1 | 1.69/5.7, 1.01/3.9, 1.09/5.0 |
| Six standbys flush 256 KiB | 2.29/8.6, 1.08/5.5, 0.92/4.2 | 1.65/5.9, 1.48/5.3, 1.36/6.0 |

It writes every byte twice, so it stops while the mean flush is 128 KiB or more: in bulk loads and on asynchronous standbys.
That threshold is a judgement and was not tuned.

The first version left the unused zeros in a segment that ended early. A test that fills a 4 MiB volume found the log full after
2.76 MB instead of 3.15. `Maintain` now shrinks such files. A second test found spares holding the space that the current
segment needed, so spares are deleted when the volume is below its reserve.

## Deletion

Deleting 2 GiB beside the three flushers, load 28. The worst flush was 28, 17 and 19 ms with one 64 MiB unlink in each step, and
9, 7 and 10 ms when each step truncated 8 MiB. The p99 was 9.8, 4.6 and 3.6 against 4.2, 3.9 and 3.5. We chose 8 MiB, which
with a pause of 10 ms allows at most 840 MB/s. Released files count as free space at once.

## Reads of old log

| Read | 1 MiB reads, MB/s (load 38) | Commits beside 200 MB/s of reads (load 64 to 97) |
|---|---|---|
| Buffered with readahead | 2,554, 2,647, 2,485 | 0.63/4.4, 0.79/5.1, 0.69/3.8 |
| Buffered without readahead | 590, 541, 557 | 0.93/4.5, 0.87/4.2, 0.67/1.9 |
| Direct, 260 KiB at a time | 1,104, 859, 715 | 0.77/4.3, 0.75/3.2, 0.71/2.8 |

At that load the last column is noise: with no reader at all, the p99 was 4.1 to 5.7. `Read` stays buffered with readahead,
which is fastest and lets lagging standbys share one read of the disk. Whether readahead costs the commit p99 more than a quarter
during seeding is open, and needs a quiet machine. The scrub reads directly, since it is slow, unshared and must see the device.

## The result

`go test ./internal/wal -run '^$' -bench 'Commit|Cold'`, at load 66 to 79, so the tails are pessimistic:

| Case | Result |
|---|---|
| New log, 1 KiB | 0.51/1.6, 0.55/1.9, 0.37/1.3 |
| New log, 16 KiB | 0.60/1.9, 0.67/2.0, 0.64/2.2 |
| Recycled files, 16 KiB | 0.52/1.3, 0.51/1.6, 0.53/1.3 |
| 2 GiB being deleted | 0.47/3.3, 0.48/3.0, 0.51/3.4 |
| Direct reads of 4 MiB from plain files, MB/s | 2,844, 1,711, 1,534 |
| Cold `Read` of 1 MiB, MB/s | 2,155, 2,323, 2,418 |
| Cold `Digest`, MB/s | 1,970, 1,771, 1,814 |

"Cold" means outside this machine's page cache; its host may have cached the data. An earlier baseline with buffered reads, which
ran first, got only about 600 MB/s. We did not find out why, and a node's first read of old log may be that slow too.

## Huge pages (96dc420)

Batched writers reached 70% of the disk. A block trace showed requests of 1,040,384 bytes, each issued twice and never two at a time.
That is 254 pages, and this virtio queue takes 254 segments: one large write from 4 KiB pages filled it, and every other request,
a small flush included, was requeued behind it. A huge page is contiguous, so the kernel merges it into few segments. The staging
buffer and the zeros now ask for huge pages with `madvise`. Three nodes, 1 KiB in batches of 64, in records/s:

| Guest | 4 KiB pages | Huge pages |
|---|---|---|
| Linux 7.3, 24 cores (the builds differ in the event loops too, which did not move this figure) | 581,000, 543,000 | 785,000, 818,000 |
| Linux 6.18, 32 cores, on another host | 676,000, 658,000, 704,000 | 703,000, 723,000, 687,000 |

So the gain is 40% on one guest and within the noise on the other; the reason for the difference was not found. It costs up to 10 MiB
of memory. The benchmark's floor uses huge pages too, or the log would be compared with a lower ceiling than it has.
