# How does one flush serve hundreds of active logs?

## The problem

Twelve nodes with 1,200 active logs [could not save 20 MB/s](many-logs-at-scale.md). Each active replica still paid for its own files:

| Cost | For each replica | A node with 500 active ones |
|---|---|---|
| The store of the segments, or an async standby's flush, every 200 ms | 5 syncs/s | 2,500 syncs/s |
| The saved point in both copies of the manifest | 2 syncs/s | 1,000 syncs/s |
| A page of the ring for each append | 4 KiB for 1 KiB | |
| Two write buffers, of 2 MiB each once a flush exceeded 64 KiB | | up to 2 GiB |

That is 42,000 syncs/s on the one disk before any commit, whatever the rate.

**Roofline.** At 200 MB/s a node takes 83 MB/s, of which commits wait for 50. It needs one journal write at a time, and two syncs for each of the 83 segments of 1 MiB that it finishes in a second.
Each byte is written twice on three replicas and once on two, which is 1.6 GB/s in all.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do logs share a page? | Each encodes its entry straight into the open write, which `Seal` ends. | Packing at the submission: the space would be reserved before its size is known, and each byte copied twice. |
| When is a log stored? | After 200 ms for each log on the host, at most 10 s; 200 ms after its last store if a segment has ended; at 8 MiB; or when the ring needs its pages. One log alone behaves as before. | Only when the ring is full: an idle log would keep its timer, cache and files for ever. |
| Who decides? | The replica asks `IsJournalSpaceNeeded` in its ticks. Its limit lies between 3/8 and 3/4 of the ring, by its ID, so logs that began together are not stored together. | A sweep by the host needs a second owner of each log's flush. |
| How do the busy logs leave the quiet ones time? | The ring doubles when it forces a store, up to 256 MiB, which lasts 5 s at 50 MB/s. | Copying quiet entries forward: about 60 MB for each round of a 32 MiB ring. A second ring: two writes for each commit. A large ring from the start: each start reads it. |
| A sync for many files? | None. Stores run concurrently, and the kernel merges their flushes. | `syncfs` also waits for every other program's dirty pages on the volume. |
| What tells damage from a torn write? | Each entry has the flush mark and the saved point. Half a second after a log's last write, an entry without log carries them. | The manifest can name only log that the segments have, so the time would have grown from 1 s to 11. |
| Which logs report a torn page? | Those of the page before it, and those that its headers still name. | All logs: one power cut would leave 1,250 findings. |

The journal could run only one segment ahead, so a log that fills a segment in 22 ms made its commits wait for each store. It may now run 31 ahead.
Recovery must then name the files around a gap, so an entry also has the segment in which its write ends, and no write starts two.

An async standby's store yields to commits. It stops yielding when the ring needs its pages, or it would fill the ring and delay those commits.

## Short segments

One step of maintenance deleted 2 MiB of a log, so a log at 45 MB/s needed 22 steps a second, each of which visits every log. And the 16 spares went to whichever logs came first.
Among many logs, one that fills a short segment within 2 s now recycles every released file. The manifests of one step are stored concurrently.
Equal shares of the cache left the busiest log 190 KiB, less than its standbys lag, so half of the cache is now divided by rate. Neither change was timed by itself.

## Gains

All on an idle guest with 32 vCPUs and one disk, whose journal write took about 0.3 ms in other runs. One run each, unless several are given.

`BenchmarkManyActiveLogs` is one node's store: 500 logs, 50,000 appends of 1 KiB a second, Zipf 1.2. Both rows have shared pages, so the difference is that of the lazy stores and the marks in the journal.

| For each append | Syncs | Calls | Bytes written | CPU, µs |
|---|---|---|---|---|
| A store every 200 ms, the manifest every second | 0.084 | 1.03 | 2,743 | 14.3 |
| Lazy stores | 0.027 | 0.75 | 2,288 | 6.1 |

Of the remaining syncs, 0.020 are the journal's. Most remaining calls are the check, one for each log in each write, that its segment still exists.

The estate with 3,000 logs, 1,200 of them active at 20 MB/s. The second row also has the shared writes to peers, and `sync_sites = 2` with five replicas instead of six, so it is not this change alone.

| | Saved, MB/s | Busy logs, p50 and p99 in ms | Quiet logs | Writes to the device | Syncs, of one node's CPU time |
|---|---|---|---|---|---|
| `37a5ca43` | 16.0 | 3,041; 12,452 | 1,233; 3,408 | 644,000 | 25% |
| After | 20.4 | 24; 311 | 22; 265 | 244,000 | 1% |

**200 MB/s is not shown.** At 100 MB/s the load generator's read-back fell out of a window of 32 MiB, and with 2 MiB it did so at 20 MB/s. Storage is now 11% of a node's CPU time, and the committer's other work most of the rest.
The ring grew during these runs, which wrote 2.7 GB of zeros.

One log is as fast as before. In three alternating runs, `separate-single` had a p50 of 0.47, 0.45 and 0.45 ms before, and 0.45, 0.43 and 0.47 after; `polled-three` had 0.75, 0.87 and 0.86 against 0.87, 0.80 and 0.86.

## Creation and opening

`BenchmarkManyIdleLogs` has 1,250 logs. A creation includes the first segment and two updates of the manifest.

| Syncs of each log | Creation | Opening |
|---|---|---|
| Before | 13, and 2 for the scrub's state | 7, and 2 for the scrub's state |
| No sync of what was just synced; the scrub stores only a change | 10 | 6 |
| One sync for all directories; no doublewrite file until a flush needs it | 8 | 5 |

With the second row, one store took 1.3 to 2.1 s to create them, and 0.3 s to open them. Twelve nodes on one disk took 12 s to create 3,000 logs, and 5 s until they listened, so **both targets are missed there**.
The third row was not timed on them. Their limit is probably the device's count of operations: ext4 without a journal writes the inode and the directory at each sync of a new file.
Two ways remain. `syncfs` would merge those writes, at the cost above. One fence for the whole store would save two writes at each opening, but a log that fails to open must keep its pages.

## Tests

`shared_test.go` and the crash script "shared pages" cover a torn or lost shared page, marks without log, gaps among several segments, a deleted or failed log's entries, a full volume and the growth of the ring.

The simulator's flipped bit in the journal now excuses each log in that page. Two seeds then failed because a standby had quarantined its log from a damaged page that hid the start of a term.
That is the rule for such damage. The check allowed it only at a flipped segment, since a page had seldom been the only copy for long. It now also allows it at a flipped entry.

## An independent check

A model tester that had not written the code found [a truncated segment that returned](bugs/bug-truncated-segment-returns-from-the-journal.md), [inferred terms that became exact](bugs/bug-second-start-trusts-inferred-terms.md)
and [a read that was not repeated](bugs/bug-transient-read-of-a-shared-page.md). The first two needed damage together with a truncation or a second start, which no fixed script combined.
`TestSharedJournalMatchesModel` now draws such sequences. It also showed that near the reserve several logs prepared spares from the same free bytes, deleted them, and began again without end.

The tester judged the simulator's exemption to be sound: it needs an unrepaired flip in the first batch that was cut, a new quarantine, and a node outside the commit set.
The limit on damage to the last flush remains inherent. Its report does not: the choice of logs for a torn page can omit the one that lost its entry, which is now a known issue.
