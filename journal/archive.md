# The archive

> **Partly replaced.** [archive-facts](archive-facts.md) replaced what this says of releases, of creating the identity, and of the hold of suspects. [archive-of-many-logs](archive-of-many-logs.md) gives each log its own archive.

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

At first a hold *moved* to the archive through two epochs, and a returning standby appended forward from it. One bad object then stranded the standby. The archive is now an ordinary holder, and such a standby skips the gap and backfills.

Expiry stops at every claim, so an uploader that acts on an old order is safe. It needs two clocks to agree, the cluster's and the store's: see the forward step in retention.md. With `file://` on one machine they are the same clock.
An object that was stored again is new by the store's clock, and would have held up expiry for a whole `archive_age`. So it counts as old once a later one is.

## Knowing what the store has

The first uploader remembered only the two ends. A deleted object was never noticed, and one good read cleared a finding of damage. Birchmoor's 35 days are 1.9 million objects, or 1,900 listings.

| Option | Why not |
|---|---|
| List everything at each election | Minutes without uploads, and elections are frequent during an outage. |
| A manifest of the objects | It says what was written, not what is still there. |
| **Range sets, refreshed by two rolling listings** | Chosen. One covers the node's own log, where a loss can still be repaired, and one everything. An audit takes at most 10 requests at any size. A new uploader starts from the last report. |

Until a first listing has ended, the archive counts as silent. Otherwise a partial report would be recorded as a loss.

A listing cannot show damage. Passing failed reads through the primary would forget them at a failover, so the reader writes a marker into the store. It is only a suspicion: the uploader rereads the object, since the fault may be in one node's path.
The replacement has a new key, because overwriting needs a condition on the old content and fails under object lock. It sorts first, so a lookup is still one listing. A store that damages everything gets three copies, and no more.

**Lost or expired?** A missing start looks like expiry. Deriving the answer from `archive_age` is wrong for as long as the age was lately shorter. So expiry records its new start before it deletes.
Likewise "every hole before the start offset is a gap" would let one `archive release` excuse all later losses. Gaps are recorded once for each release.

**Lost or unmounted?** Both have no identity. The store is ours if it has other objects of the cluster, or is the same directory (device and inode) or endpoint that had the identity. A store also refuses to go on once its root changes,
or an upload could leave objects under the mount point and make that pass for the archive.

An uploader used to stop at a hole that it could not fill. With lost objects that would end in refused writes, so it goes on, and the hole is a finding.

## Continuing an archive

A restored cluster that wrote under the old cluster's name would, in a drill, become the newest branch of the production archive. It writes under its own ID, and names its ancestors and where each ends.

It copies what it inherited. Copying only the nodes' window would have come free with repair, but leaves older backups depending on a prefix that nobody maintains. The copy passes through the uploader, which verifies it; `CopyObject` and hard links would be faster, and were not tried.

A drill cannot be told from a real restore when it starts, and a flag would be forgotten. Afterwards it often can: its origin went on. So a bare URL means the origin if that has both log beyond the fork and the later end, or the other added nothing. The rest is never guessed.

A restored cluster began at the archive's last term plus one, which the lost cluster may have used unarchived, so it accepted that cluster's cursors. It now jumps to a random multiple of a million. Unrelated clusters all have term 2, so cursors also name their cluster.
Hiding a tag in the term's digits would have kept the text's form, but the number would no longer be the term.

## Catching up

With 10 MB/s of writes on emulated disks of 30 MB/s, the backlog of a 12 s outage grew without end. The uploader was a synchronous standby; one run each, on a busy machine.

| Change | Read from disk, MB/s | Commit p50, ms |
|---|---|---|
| None | 4.4 uploaded | 36 to 39 |
| No zeros while the archive waits for the disk | 6.5, or 5.5 with the archive on the same disk | 12 to 31 |
| And reads of 2 ms instead of 256 KiB (dropped) | 6.5, but 4.3 uploaded: batches were read twice | 10 to 31 |
| **And no grant for as many bytes as are appended** | 12.3 | 37 to 45 |

The first guess was the archive's weight in the scheduler. Counting bytes by caller showed otherwise: flushes took 16 MB/s, and zeros for new segments 9, because a backlog leaves none to recycle. So 14 MB/s is the roofline.
Without the zeros, the scheduler still gave half of it: a read of 256 KiB takes 9 ms there, which it takes for a queue. The credit costs commits about what the zeros did, and applies only to log that is over 10 s old and no longer cached.
[queue-prediction](queue-prediction.md#the-archives-backlog) later removed it.

An outage also left the primary uploading: every node had failed, and the one that failed first won. A failure now counts against a node only if the store worked until then. The uploader reports each segment, and stops when it is replaced, so a handover takes one segment and not eight.

### Staging

With the journal, commits write every byte twice, and a backlog adds a read of every byte: not only of the backlog, but of all that is written until it ends. So the disk had to carry three times the write rate.

| Option | Why not |
|---|---|
| Upload from an asynchronous standby | The election does that already. Three nodes have none, and its disk is no faster. |
| Let every node upload a share | Three times the spare bandwidth is still a threshold, and commits must be ordered across nodes. |
| Commit the newest segments first | The archive would have a hole after every outage, and `init --from-archive` would continue from beyond it. |
| Send a segment while it is written | A multipart upload needs its key at the start, and the key has the segment's end. |
| **Send new segments from memory, and commit them in their turn** | Chosen. An unfinished multipart upload, or a file without its link, is invisible. A change of uploader loses only that work. |

Staging beside a backlog that the *store* limits would be harmful: at 60 MB/s with writes of 40, the hold would grow by 20 MB/s until the end instead of shrinking by 20. So the uploader compares its waits for the two, and stages only while the disk's is longer.

Three nodes on emulated disks of 30 MB/s, writes of 10 MB/s, an outage of 12 s; one run each, side by side on a busy machine. The figure is the held log in MB, of which up to 67 is the unfinished segment.

| Seconds after the outage | 0 | 8 | 16 | 24 | 40 | 56 |
|---|---|---|---|---|---|---|
| Without staging | 139 | 221 | 237 | 252 | 283 | 313 |
| With it | 139 | 221 | 35 | 51 | 14 | 45 |

The first comparison showed no backlog at all: its outage moved the identity away, which the uploader now writes again.

## The start of an unreadable object

A node may have only the start of a segment whose object is damaged. The longer object superseded that start, so it stayed missing, and the node kept all later log.

| Option | Why not |
|---|---|
| Stop holding it | It is the last readable copy. |
| Let the shorter object hide the longer | A restored or thawed object would stay hidden, and its rest lost. |
| Let readers fall back after a failure, or consult the suspects | Four kinds of reader would each need it, and a listing would no longer say what can be read. |
| **The shorter one serves its range if its copy number is higher, and the longer one the rest** | Chosen. It depends on keys alone. Earlier builds ignore the shorter one, as before. |

## What a listing can show

An independent check emptied an object, and replaced another by a directory. In both cases the nodes released their copies.
The size follows from the key, so a wrong one is now damage without any read. A key that the store refuses to read is damage too, but only while it serves the identity: otherwise revoked keys would make every object a suspect.
A loss was also reported only with the next successful upload, so one whose repair failed was never held. The audit now reports it at once.

The same check found seeds that did not replay. The guess was the goroutine that commits. The cause was the archive's random ID: it changed a stored checksum's number of digits, and so the free space by one byte.

## Slow readers

Sixty slow readers held the whole read-ahead budget. Smaller windows only raise that number. A message is now copied into the same revocable lease as one of local log, and a reader that takes 250 ms over it loses its read-ahead.
With 60 readers of 100 kB/s, a read of one record takes 40 ms; it timed out before.

## S3

The library is the AWS SDK's `service/s3` alone. Its `config` module, which finds profiles and instance metadata, is not a dependency. From the S3 documentation:

| Fact | Consequence |
|---|---|
| `If-None-Match: *` applies to PutObject and CompleteMultipartUpload, and fails with 412 | Both commits carry it. |
| A concurrent conflict gives 409, after which a multipart upload must start again | 409 is an ordinary failure, and the whole segment is repeated. |
| A GET of an object in Glacier Flexible Retrieval, Deep Archive or an archive tier of Intelligent-Tiering fails with `InvalidObjectState` until it is restored | It is cold: no copy, but not lost. SeaweedFS has no such classes, so a test answers in its place. |
| A part has at least 5 MiB, and an upload at most 10,000 | Parts of 8 MiB. |
| CompleteMultipartUpload may take minutes, sends white space meanwhile, and may fail inside a 200 | Only silence ends a request. The library finds the error. |
| A part in progress may survive an abort, and ListMultipartUploads returns 1,000 at most | Each new uploader aborts one page of uploads that are a day old. |
| A prefix takes at least 3,500 writes and 5,500 reads a second, and answers 503 while it scales | 400 MB/s is about 65 writes or 200 reads a second. The library retries 500, 502 to 504 and `SlowDown`. It does not retry a bare 429; the uploader then repeats the segment. |
| A key may have characters that XML 1.0 cannot carry | **This was a fault:** one such foreign key failed every listing of its page. Listings now ask for URL encoding. SeaweedFS did not show it. |
| A listing's 200 may have invalid XML | **This was a fault:** the library took an empty body, or other XML, for an empty bucket. A page must now have an end or a token. |
| Directory buckets take no path-style requests | They are not supported. |

The sources are the API reference in version 1.116.1 of the library, and the S3 User Guide.

The tests add what a server may also do: 503 SlowDown, an error inside a 200, a redirect, and ignoring the condition.

## Wrong guesses

- Bodies first had a CRC32C header, which is nearly free. A test that flips a bit in transit showed that SeaweedFS 4.18 stores the body anyway. Content-MD5 is checked, and costs most of a core at 400 MB/s.
- A catch-up read from the record before the standby's end, to get batches without records too. The simulator found a standby whose last segment had no records, and whose previous one had rightly expired.
- Setting `archive_url` reset a standby's whole archive state, including the primary's terms, which arrive only with Attach. The simulator had set the URL from the start; the test against S3 hung. A scenario now sets it later.
- A hold returned from the archive when the primary's record of it reached the archive's end. That record is raised to the primary's first position, so a lagging standby lost its protection, in 3 of 2,000 seeds. Only its acknowledgement counts now.
- Every finished segment was assumed to have a record, so a listing went on after the last end offset. After an override one can hold only the start of a term, and readers then took the next for damaged. Listings now continue from a position.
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

### With `benchmarks/archive.py`

It replaced the Go benchmarks. It gives the store its own cores or machine, and turns the archive on and off in one cluster. A 4 KiB flush took 0.08 to 0.17 ms in all runs below.

**Commits.** Three nodes on 24 cores, 40,000 records/s, three samples of 3 s each way in a run, and the builds in turn. Without an archive, the p99 of one sample was 1.6 to 3.6 ms, so these ratios are coarse.

| Hashing of parts | p50 | p99 | MB behind after 2, 4 and 6 s at 400 MB/s |
|---|---|---|---|
| In parallel, on a quarter of the cores (`7a0e385`) | 1.00, 1.02, 1.03 × | 1.05, 1.22, 2.81 × | 567, 243, 262; 580, 1,261, 1,737; 647, 1,109, 194 |
| **While the part is written** (`4f18425`) | 1.00, 1.03, 0.91 × | 1.59, 1.10, 1.08 × | 714, 1,395, 1,805; 577, 1,190, 1,737; 643, 1,250, 1,930 |

With the whole cluster and its load on 8 cores, the p99 was 3.7 and 2.6 × (one run each). A fixed interval between parts was written, and dropped without a recorded measurement: hashing in line spaces them without a constant.

At 400 MB/s, every run had archived everything within 2.5 s of the load's end, and two dropped by up to 900 MB in one step. That suggests that the later segments were staged, and waited for an early one that had left the cache. It was not traced.

Six runs of 20 s followed at `81bfbd5`, on a contended host (flush 0.15 to 0.21 ms). Four exceeded a limit of 55 s, which included the store's start and `verify`. Three of those printed nothing, and the cause is unknown.

| Hashing | Writes, MB/s | MB behind |
|---|---|---|
| In parallel | 390 | 1,124 after 4 s, and then 67 to 195 |
| In parallel | 349 | grew to 4,752; archived 4.6 s after the load |
| While the part is written | 304 | 1,328 after 4 s, and then 54 to 211 |

**Reads.** With the store on another machine, 20 ms away, a reader got 55 to 64% of it in most runs. The first guess was the size of the requests. Bare reads, taken in order through a window, showed the cause:
the median request takes 0.1 to 0.2 s and the slowest 0.6, and meanwhile the window is full. Two runs each, in MB/s:

| Requests | Window of 64 MiB | 128 MiB | No order |
|---|---|---|---|
| 16 of 4 MiB, as before | 165, 193 | 206, 272 | 225, 319 |
| 8 of 4 MiB | 214, 230 | | |
| 16 of 1 MiB | 177, 248 | | 234, 287 |
| 32 of 1 MiB | 194, 216 | | 340, 343 |
| **16 of 2 MiB** | | **257, 322** | |
| 64 of 2 MiB | | | 208, 301; the slowest took 4 to 5 s |

Through a node, that raised 162, 183 and 204 MB/s to 323, 312 and 333. It costs up to 128 MiB more on a node with two such readers.

`restore-wal` reads 16 segments at once, each with its own reader, and so opens many connections. One limit of 16 long reads for each store gave 192 and 256 MB/s through a node (59 and 66%), and 237 and 276 without a cluster (73 and 71%).
Without it they were 222 to 242, and 199 to 212. It was dropped: it still missed the target, and would cap all of a node's readers at one's rate on a faster store.

Two figures of `restore-wal` were the script's faults. 151% of the store was WAL that the nodes still had, since attaching a database keeps it until a trim. 21% was a run without read-ahead, which ends with the leader of its session.

## A check with real commands

Four nodes and SeaweedFS, with every record compared. All of this held:

- Recent objects that were deleted, truncated or changed by one byte, and all deleted documents, were back within 7 s. Four foreign keys changed nothing.
- Old objects that were deleted, changed or replaced by another segment's content cost only their own ranges, in `read`, `check`, `verify` and `archive show`.
- `read --since` found the exact record in the archive. A standby that was down for ten times `max_hold_bytes` held nothing, and returned complete.
- A frozen and a killed store each gave a finding and no gap. `init --from-archive` named the end and the gaps, and its cluster served the log.

One fault: after `archive release`, `verify` failed for as long as a damaged object existed. It now reports a gap.
