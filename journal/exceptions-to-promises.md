# Exceptions to the promises

## The problem

The docs may not narrow a promise of the requirements. [Guarantees](../docs/concepts/guarantees.md) qualified most of them. Each qualification was put to one test: is there a
history that it permits and the promise forbids? If so, the product had to change. If not, the sentence stays, reworded as what it is.

| Promise | Sentence | Verdict |
|---|---|---|
| 3 | Unreachable includes refusing connections, so a firewall causes a failover at once. | Defines a term. The majority still has to agree. |
| 3 | A primary that only clients or standbys cannot reach stays. | The promise demands that. |
| 3 | The primary can end up in a remote site. | No promise names a site. |
| 6 | A removed node that is cut off serves reads. | It is neither a standby nor a primary for anyone, and its readers get a prefix with a true lag. Only a lease could stop it, and that would also stop every standby of a site that has lost the main one. |
| 7 | An async standby serves a record before it has flushed it. | The record is saved, so the read is a prefix of the primary's log. Only an override loses it. [See below](#serving-only-flushed-log). |
| 7 | The lag misses a pause that a hypervisor hides. | It limits the upper bound, which the docs add. No local clock shows such a pause, so each read would need a round trip to the primary. |
| 9 | A hold is dropped at a full disk or `max_hold_bytes`. | Defines *briefly*. The limit is off by default, and the standby joins again by itself. The heading said "never needs a resync", and now has the requirement's words. |
| 10 | A plain HTTP append that is sent twice is stored twice. | Defines a retry. Two equal records are valid input. |
| 10 | An HTTP refusal speaks for that request only. | The refused request never appears. The earlier one was answered *unknown*, and a node that refuses, such as a standby, cannot know of it. |
| 10 | The deduplication window is finite. | Outside it a retry stores nothing, so it is still stored at most once. |
| 11 | `allow_unconfirmed` skips the catch-up. | An opt-in, and the records are saved ones. |
| 12 | Over HTTP the check starts only with `Content-Digest`. | **It narrowed the promise, and more than it said.** Fixed. |
| Fault model | One disk of the commit set, one copy of a segment and a majority of witnesses' disks must stay intact. | Promise 11 names one node that returns with an old or empty disk. No protocol recovers the last copy. |
| Fault model | Disks that all lie about a flush, processes that break the protocol, and a copy of the whole cluster. | No promise names them, and a copy behaves exactly like a cluster that was paused. |

## Checksums over HTTP

The node verified `Content-Digest`, decoded the body, and only then computed the append's checksum. So even with the header, a bit that flipped during decoding got a valid
checksum. Without it, a body had none for as long as its upload took, and an HTTP reader never got one.

| Option | Why not |
|---|---|
| Require `Content-Digest` | It breaks every client that omits it, and TLS already authenticates the bytes from the caller's process to the node's. |
| Hash each record while it is copied | Base64 and escapes pass through a buffer that nothing covers. |
| **Checksum each piece as it leaves TLS, decode twice, and verify the body last** | Chosen. The first pass gives the checksum and the second the payload, and the primary compares them as it does for any append. |

It costs a second decoding, and the binary format a second buffer, since it was converted in place. A reader now gets each record's CRC-32, which is computed before the batch's own checksum is verified.
It is zlib's polynomial, because Python and most other standard libraries lack CRC-32C. The fault harness verifies it.

## Serving only flushed log

This was built, and not kept. The view ended at the durable point with the lag of that point, and a standby flushed each batch at once while a reader waited,
so that no read waited for the lazy flush of 200 ms. It passed the tests on real processes.

- It makes every async standby that has a tail reader flush 200 times a second, where commit latency wants fewer and larger flushes.
- It does not remove the case. After an override, a reader may have seen the record on a standby whose disk or site is lost too. Its cursor gets `diverged` either way.
- Small flushes exposed a stall on a disk of 128 KiB in the simulator: the doublewrite file grew to 84 KiB, never shrank, and no release could free it.

The sentence moved to what an override gives up.
