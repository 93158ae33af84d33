# Seeding from a quiet primary

> **Partly replaced.** A new standby no longer copies its history through the primary's sender: see [backfill](backfill.md).

## Problem

Seeding should reach 80% of the disk or link. It filled a slow link ([scale.md](scale.md)), but on one machine it got under a third of the disk.

Each run fills a three-node cluster with about 2 GB, drops it from the page cache, and runs `dev add`. The rate counts from the new standby's first
byte on disk to its last. The rest is fixed: `dev add` takes 0.35 to 0.5 s with an empty log. The ceiling is `dd` reading the same files while another writes as much,
both direct and in 4 MiB blocks, in the same run. The machines are 8-core virtual ones, each used by nothing else, of the kind on which a 64 KiB flush took about 0.15 ms earlier. Rates are in MB/s.

## The cause

We suspected the standby's 256 KiB writes. But `dd` showed that a buffered read of 1 GiB ran at 469 MB/s, and the same read again, after dropping the file from the page cache,
at 4,500. Direct reads gave 2,600 to 5,300. So the slow part is taking memory that the guest has not used lately, which its host probably has to map first.
This would also explain the unexplained 600 MB/s in [flush-path.md](flush-path.md).

## What was tried

| Version | Rate |
|---|---|
| `9b176d4` | 223, 222, 238; 222, 240, 248 |
| Direct reads of each 512 KiB frame | 301, 500 |
| The same, and large writes once a standby has 12 MiB unflushed | 280, 500, 511 |
| **Buffered reads that drop each segment from the page cache at its end**, and those writes | 566, 696, 652; 582, 832, 649 |
| The same, and the next frame is read during a send (`65f1a1a`) | 448, 739, 665; 442, 635, 654 |
| Large writes from 2 MiB, without and with that overlap | 734, 862; 719, 799 |
| From 12 MiB, without the overlap, alternating with the previous row | 797, 732 |

Direct reads have no readahead, so the sender waited for the disk for a third of the time. Dropping a segment keeps the kernel's readahead and reuses the same pages. Its cost is that
a second lagging reader may have to read that segment from the disk again. The large writes showed no gain by themselves while the sender was the limit. They are kept because
`dd` wrote 1.9 GB/s in 256 KiB blocks, against 3.4 in 4 MiB. Overlapping the read and the send gained nothing, and was removed; we did not find out why.

## Result

Alternating, with the ceiling in brackets:

| Commit | Seeding | `read --format raw` of cold log |
|---|---|---|
| `9b176d4` | 257 (1,231), 278 (1,090), 338 (1,849) | 518, 657, 818 |
| `60b9590` | 885 (1,205), 762 (1,390), 756 (1,134) | 720, 609, 650 |

Seeding is about three times as fast, at 55 to 73% of the ceiling: **80% is missed.** The cold read, which ran last and so on recently used memory, did not change, and misses it too. That was before pinned leases ([stalled-readers.md](stalled-readers.md)).

With those and writes from huge pages, one run on the 32-core machine gave 559 for seeding and 684 for the read, at a ceiling of 695. `9b176d4` had given 474 and 798 there, at 674.

On the 8-core machines, the disk is no longer the limit: with the log already in the page cache, seeding gave 780, 846 and 834. One sender is. In a profile it was busy for 2.43 s of 2.68: 33% in socket
writes, 27% in AES-GCM, 20% reading, 7% dropping pages, and 5% in checksums. The receiver was busy for 1.57 s. Going further would take several connections for one standby.
