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

## Tests

`shared_test.go` and the crash script "shared pages" cover a torn or lost shared page, marks without log, gaps among several segments, a deleted or failed log's entries, a full volume and the growth of the ring.

The simulator's flipped bit in the journal now excuses each log in that page. Two seeds then failed because a standby had quarantined its log from a damaged page that hid the start of a term.
That is the rule for such damage. The check allowed it only at a flipped segment, since a page had seldom been the only copy for long. It now also allows it at a flipped entry.
