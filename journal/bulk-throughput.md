# Bytes per second

## Problem

Batched 1 KiB appends (`benchmarks/compare.py --scenarios batched`: three nodes on one disk, 16 MiB in flight, every record read back) ran at 691,000/s in
`c337096ee795` and at 564,000 after the node was rebuilt. The target is twice the release, or 80% of the disk. Small appends beside 64 writers of 16 MiB had
a p99 of 111 ms, and several readers of such records were slow. **The batched target is missed**; the last section says what bounds it.

## The roofline

`perf` at 520 MB/s, on a shared 32-vCPU guest. Twice the release allows 0.7 ns a byte in any stage that is one goroutine.

| Serial stage | Work for each byte | ns | Limit, MB/s |
|---|---|---|---|
| A link's sender | copy 0.3, AES and two copies 0.4, `write` 0.85, of which zeroing the kernel's pages is 0.4 | 1.55 | 650 |
| The read-back's sender | the same | 1.55 | 650 |
| The read-back's client | `read`, AES, copies, CRC, comparison | 1.1 | 900 |
| A link's receiver | `read`, AES, three copies, CRC | 0.95 | 1,050 |
| The primary's owner | two copies, two CRCs | 0.75 | 1,330 |

Three threads that write 4 MiB and sync, in MB/s for all three, on this guest and in three runs on a quiet one:

| File | Shared guest | Quiet guest |
|---|---|---|
| Extended | 1,970 | 5,100, 4,430, 3,320 |
| Extended, four writes of 1 MiB at once | 1,770 | 3,120, 2,650, 2,900 |
| After `fallocate` | 3,400 | 4,300, 3,070, 3,600 |
| Overwritten | 3,080 to 4,670 | 3,860 to 5,350 |

So three copies allow about 1.5 million records/s, and 80% is 1.2 million.

## What was built

- **Stripes.** A link that sends 128 MiB/s opens four more connections. Its own connection still orders all frames: an empty frame there says that the next one
  is on the stripes, in pieces that take them in turn. The replica still has one frame at a time, and small frames go as before. A stripe names its link by
  keying material from that link's TLS session. Pipelined stages on one connection were not built again: `write` alone would cap them at 1,180 MB/s, and
  [the first attempt](event-loops.md) gained nothing.
- **Pinned log.** The first stripes copied each frame out of the cache and then into a stripe's buffer. I expected 0.07 ns a byte for that second copy. It took 0.4, probably because
  another core had just read the buffer, and the sender was still 57% busy. Stripes now encrypt from the cache's chunks.
- **One copy in the owner.** A payload of 16 KiB or more ends its batch and goes straight to the cache. The batch's CRC is combined from the writer's, so it covers
  the payload without reading it. The owner fell from 0.75 to 0.25 ns. Such a payload that is damaged in memory no longer halts the primary: standbys and readers
  refuse it, as they do damage in the cache.
- **Concurrent pieces** of a large flush, which overlap the copy to the staging buffer.
- **Allocation.** A segment that gets large flushes is allocated at its predicted length, and a fast log keeps six released files instead of two.
- **A read-back in ranges**, up to four at once, in `epochlog bench`.

Each change by itself, switched off in a build with all the others, on the quiet guest, in thousands of records/s. Pieces were 1 MiB. A dash is a run that
failed its read-back, before the two fixes in the next section.

| Build | Three rounds |
|---|---|
| `c337096ee795` | 672, 587, 656 |
| All changes | –, 675, 737 |
| Without stripes | 741, –, 671 |
| Without pinned log | 834, 709, – |
| Without concurrent pieces | 818, –, – |
| Without allocation and the further spares | 708, 637, 591 |
| Without the owner's single copy | 788, –, – |

Only allocation (about 15%) and stripes (about 10%) stand out from the noise, because the disk had become the limit: every node was flushing 95% of the time.
Pinning saves about half a core on the primary, and no time. On the shared guest, pieces of 2 MiB (kept) gave 610 and 755, pieces of 1 MiB 434 and 487,
two of 4 MiB 444 and 501, and one write at a time 596 and 612.

With pieces of 2 MiB and the fixes below, the shared guest gave 581, 846, 818 and 791 in runs of 2 s. In three later rounds it gave 636, 606 and 563, while the release
gave 591 once and failed its read-back twice. That build has not run on the quiet guest. `dev add` with 939 MiB to copy took 1.85 and 1.52 s, against 2.04 and 1.89.

## A reader beside saturating writers

Such writers always show a queue, so the network scheduler paused every reader of the primary, and the read-back lost its log.

1. Readers of cached log got a credit of 1.25 times the log of the last 100 to 200 ms. A reader that missed it once waited 400 ms for four grants, left the cache, and
   never returned. A seek waited for a disk grant too.
2. Kept: the credit belongs to readers of the log that was saved in the last 0.5 to 1 s, cached or not. One such reader never runs out. Cold readers get none.

The ranges had a fault of their own: the last one could block with records that it had not visited.

## A thousand tail readers

The cache publishes an immutable view, so a cached read takes no lock. That was not enough. `bench tail --readers 1000` on the primary, beside 1,000 appends/s, in ms:

| Build | Readers' p99 | Commits' p50 |
|---|---|---|
| A grant for each message | 2,777, 31 (release: 18, 30) | 5.2, 5.3 (3.0, 1.9) |
| A shared grant, renewed behind a semaphore | 375, 156 (26, 17) | 4.5, 3.3 (4.2, 3.8) |
| A shared grant that nobody waits for; quiet guest | 28, 15, 14 (22, 9, 14) | 8.0, 3.7, 3.7 (4.3, 1.6, 2.0) |
| The same, shared guest | 24, 47 (14, 34) | 7.9, 10.8 (3.9, 2.2) |
| and readers woken in 64 groups, with a yield between (kept) | 17, 11 (14, 34) | 3.7, 1.9 (3.9, 2.2) |

I blamed the scheduler's lock for the slow commits. The cause was Go's run queue, in which each step of a commit waited behind the woken readers.

## Records of 16 MiB

All on the shared guest. Only two such records fit the read budget, so further readers took each other's leases. A native reader now gets a large batch in pieces, without budget.
HTTP still needs the whole batch. `epochlog read` of 300 MiB, MB/s in all, one run each:

| Readers | Release, 512 KiB | Release, 16 MiB | Now, 512 KiB | Now, 16 MiB |
|---|---|---|---|---|
| 1 | 466 | 352 | 483 | 358 |
| 8 | 3,028 | 687 | 2,309 | 2,198 |

| 64 writers of 16 MiB | Their records/s, alone | With small appends | Small appends' p50 / p99, ms |
|---|---|---|---|
| Release | 32, 30, 29 | | |
| One record at a time (kept) | 30, 37, 23, 24 | 27, 26, 35, 33 | 18 to 28 / 46, 62, 54, 41 |
| Two at a time | 54, 60 | 53, 53, 50 | 30 to 38 / 68, 64, 56 |

Two at a time is much faster, but doubles a small append's wait on a slower disk or link, and the read-back could not follow it.
Beside 64 native and 64 HTTP uploads of 16 MiB at 640 kB/s each, small appends had a p99 of 1.5 ms, in one run.

## What is left

A trace of one standby shows the device as one queue: each write and sync waits 1 to 6 ms behind the others. A large flush has a chain of four, because it must first
store its partial block in the [doublewrite file](torn-writes.md). An unsafe build without that step gave 790 and 929 against 610 and 755. Two safe ways were not built, since each
changes a stored format: padding large batches to a block, which costs 1.5% at 128 KiB, and a second slot that takes the new partial block during the flush.
Several flushes in flight and sending before sealing were not built either. They shorten waits, and add requests to a device that is already full.

A third way needs no new format, and was built but not kept. A bulk flush wrote only whole blocks, and left the last batch to the next flush, which then overwrote no durable byte.
The checksums and the flush mark ran beside the pieces. It passed the crash tests, but was timed only on a guest at a load average of 48, where no gain showed.
`batched` gave 586, 601 and 445 thousand records/s without it, 544, 464 and 629 with it, and 535, 348 and 459 in an unsafe build that also left out the mark. It deserves a run on an idle machine.
