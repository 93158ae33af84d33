# The archive

Birchmoor writes 3.5 TB a day, so weeks of history fit on no node, and a standby that was away forced a choice between pinning log and stranding it.

## Where the archive ends

One connection to S3 carries about 80 MB/s, so uploads must be parallel. The question was what a crash leaves behind.

| Option | Why not |
|---|---|
| Parallel PUTs of whole segments | They finish in any order. The end is then "the first hole near the last object", which every reader must search for, and which looks like damage. |
| A manifest object that names the end | It must be overwritten, so two uploaders need compare-and-swap, and it can disagree with the objects. |
| The end in the configuration | An epoch for each segment, and no use to a reader that has no cluster. |
| **Parallel parts, ordered commits** | Chosen. A multipart upload is invisible until it is completed, so the last object is the end. A hard link does the same in a directory. |

Safety then needs no election: any number of nodes may upload. The election only saves bandwidth, so it lives in the primary's memory.

Where the archive *begins* did need agreement. Two uploaders that both see an empty store could start at different segments and leave a hole between them that nothing explains.
The configuration has a start offset, and a gap is the same mechanism: `archive release` raises it. The gap that is recorded is only what was really released.

## Names

A key starts with the segment's end offset, so one listing finds an offset. The time is in the key too: a search by time gallops and bisects by offset, with one listing a step.
At 4,096 segments it takes at most 26 requests. The offset's digits form directories, so that a file system lists at most 4,096 names at a level.

The last batch's term is enough to place a segment on a branch, since one process writes each term. Its checksum makes "identical" cheap to define: an existing object counts if all of it verifies against its name.

Making batch times monotonic was considered, to make the search exact. One primary with a clock a year ahead would then freeze every later time. Times stay raw.

## Holds

A moved hold is in the configuration, because `Apply` must refuse a change of `archive_url`, and a new primary must know of it. It costs two epochs, so a hold moves only once it pins two segments.
A returning standby appends forward from the archive. Detaching its log and backfilling would make it current sooner, but needs the archive's listing in reverse and leaves a gap meanwhile.

Expiry stops at every hold, moved or not, and at the primary's first position. So an uploader that acts on an old order is safe, and WAL that a base backup needs never expires by age.
It needs two clocks to agree, the cluster's and the store's: see the forward step in retention.md. With `file://` on one machine they are the same clock.

## Continuing an archive

A restored cluster that wrote under the old cluster's name would, in a drill, become the newest branch of the production archive. It writes under its own ID, and names its ancestors and where each ends.
For the same reason a URL with several clusters is never resolved by a guess.

## S3

The library is the AWS SDK's `service/s3` alone. Its `config` module, which finds profiles and instance metadata, is not a dependency. From the S3 documentation:

| Fact | Consequence |
|---|---|
| `If-None-Match: *` applies to PutObject and CompleteMultipartUpload, and fails with 412 | Both commits carry it. |
| A concurrent conflict gives 409, after which a multipart upload must start again | 409 is an ordinary failure, and the whole segment is repeated. |
| A part has at least 5 MiB, and an upload at most 10,000 | Parts of 8 MiB. |

The tests add what a server may also do: 503 SlowDown, an error inside a 200, a redirect, and ignoring the condition.

## Wrong guesses

- Bodies first had a CRC32C header, which is nearly free. A test that flips a bit in transit showed that SeaweedFS 4.18 stores the body anyway. Content-MD5 is checked, and costs most of a core at 400 MB/s.
- A catch-up read from the record before the standby's end, to get batches without records too. The simulator found a standby whose last segment had no records, and whose previous one had rightly expired.
- Setting `archive_url` reset a standby's whole archive state, including the primary's terms, which arrive only with Attach. The simulator had set the URL from the start; the test against S3 hung. A scenario now sets it later.
- A hold returned from the archive when the primary's record of it reached the archive's end. That record is raised to the primary's first position, so a lagging standby lost its protection, in 3 of 2,000 seeds. Only its acknowledgement counts now.
- The read-ahead window first doubled at each wait. Over 512 MiB from SeaweedFS that reached 77% of 16 bare parallel reads; growing fourfold reached 93% (one run each, on a busy machine).
- SeaweedFS answers two seconds after its start, but the tests' first writes take about 15 s more. The cause was not found.

## The checks can fail

Each of these changes fails the simulator's `archive` check within its default seeds: leaving the archive's hold out of release, expiring past a moved hold, committing a segment after its predecessor failed, and uploading unsaved log.

## Rates

At `efce778`, with four nodes on one disk and SeaweedFS in memory on the same 32 cores. The machine's host was contended in the first two rounds; a 64 KiB flush took 0.35, 0.41 and 0.23 ms.

| Measure | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Upload from memory, MB/s | 123 | 380 | 471 |
| Read, and 16 bare parallel reads, MB/s | 1,069 of 1,467 | 1,954 of 2,458 | 4,800 of 4,841 |
| Commit p50 and p99 at 40 MB/s without an archive, ms | 69, 610 | 3.8, 160 | 1.83, 3.7 |
| The same with one | stopped after 80 s | 4.7, 299 | 1.90, 8.8 |
| Not archived after 6 s at 400 MB/s, MB | | 1,799 | 1,464 |
| Read through a node, MB/s | | 924 | 1,031 |

At 400 MB/s the archive falls behind here. It yields to commits, which keep the shared disk busy, and a finished segment's start leaves the 96 MiB cache within 80 ms, so it must be read from that disk.
A cache of 3 GiB, on a far busier machine, still left 1,060 MB. Not tried: a disk for each node, and sending a segment's parts before it is finished, which needs a key that is known at its start.
The cause of the higher p99 was not profiled; a segment's upload is a burst of hashing and copying on cores that the server shares.
